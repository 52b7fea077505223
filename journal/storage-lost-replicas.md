# Shards that have lost replicas

This entry builds on [storage-recovery.md](storage-recovery.md) and on rules R1 to R10 of [storage-membership.md](storage-membership.md).

## Problem

1. Kill node 3, commit 100 keys, erase nodes 1 and 2, and start all three. The shard continued from node 3 and returned 100 stale values,
   although two replicas knew that they had lost their data.
2. Giving up a node took `--lost-nodes` and two restarts. Only the restarted node ignored the lost one, and the lost one had to be erased before it returned.

## Detecting a loss

| Rule | Why |
|---|---|
| R11. A replica is *incomplete* from the moment that it finds its log empty until that log reaches the floor. It stores the floor before the first entry. | A restart during a rebuild would otherwise turn a known loss into an ordinary lagging log. |
| R12. No replica joins Raft, or replaces its floor, while a majority of the voters on either side is incomplete. | Exactly then an entry can have been committed on lost disks alone. |

If the incomplete voters are no majority, every quorum had a complete one, so the floor covers every commit. If they are, the survivor cannot prove
that it is current, even as a running leader: the other two may have elected one of themselves while it was paused.

A replica with a term but no entry is complete in generation 0. Otherwise a power failure during the first election would need an operator.

## Forcing a configuration

`jubilee node accept-loss` asks the running replica with the most recent log to create a configuration whose only members are itself and the next
best running node. No quorum commits it. It spreads like any other, because the highest generation wins.

- *The survivors agree.* Their logs come from one Raft history. Every quorum now needs both, so the next leader has the more recent log and a term above both of theirs.
- *Two current survivors lose nothing.* Every earlier quorum of three voters contained one of them. That includes what a cut-off node commits
  with the second survivor before that one learns of the change.
- *The others are fenced.* The survivors may reuse terms and indexes that a removed replica holds. But they accept messages only from members, and a node that
  is added again has a new join generation, so it deletes its replica first (R7).
- *Nothing outranks it.* The generation rises by at least 2^20, more than the lost replicas can have committed alone. It is also at least the administrator's
  clock in microseconds. That matters only if a forced configuration was stored on one node, which then failed and was itself given up: the later command must win.

| Option | Verdict |
|---|---|
| Send the `--lost-nodes` list to running nodes | It needs a marker on every node, a second mechanism for R12, and cannot help if one of two voters is lost, since no quorum is left to remove it. |
| Store the decision in the placement table | The table is in shard 0, which may be the shard that waits. |
| Make the best survivor the only voter | Simplest, but it acknowledges writes on one disk, and copies the whole shard to a second survivor that already has it. |
| Force two voters | Chosen. |

The first version reported a replica as voting from the joint configuration that promotes it. `wait-stoppable` then allowed the stop of a voter that the joint
configuration still needed, which the test on real processes showed. Such a replica now reports the role `learner`.
