# One old disk and a second lost one lost writes silently

State: open after an attempt.

What remains needs an image of the disk, and that no surviving sync record has the commit. With three nodes, no fix is possible. With more, [gossip could expose it](#attempt-ask-the-other-nodes).

A model found it among the manual's limits, and showed it on three processes: node 3 is down, nodes 1 and 2 commit, node 1 returns with an old copy and node 2 with an empty disk. Release 1217076 served the old values.

**Cause.** Sync records existed only with two voters, so an old copy looked like a lagging replica.

**Fix.** [recovery.md](../docs/recovery.md#old-disks) has the argument.

- Every replica keeps a record. A disk behind it counts as empty, unless some voter's log reaches the record. Two old disks and a current one thus still need no operator.
- A running replica reports the commit index that it last heard of. A shard whose logs all end before that stays down, even without records.
- A replica [records each commit](bug-sync-record-proves-loss-but-shard-serves.md) before it applies it.
- Files that a tool has copied have other birth times. Such a replica counts as empty while another voter has lost its data. With `cp -a` and no records, three processes served the old value, and now wait for `accept-loss`.
  They still served by themselves after all three directories were moved with `cp -a`, and after `chown -R` together with one empty disk.

The three processes now stay down until `accept-loss`, as they do after a rollback of all three disks.

**Cost.** One `pwrite` to memory per log sync, of 40 bytes per shard. A deliberate return to copies needs empty runtime directories, or `accept-loss`.
Two old disks also need `accept-loss` if the third node stopped shortly before them, even without a client. An idle agent stores a new ceilingTs about every 0.3 s, and its successor must start above that.

A disk that is lost while another node moves to copied files needs `accept-loss`, even if the copy is current. Each start syncs one more file.

**What no replica can detect.**

1. A, B and C have equal logs. The power fails, and A's disk is lost. One replica is lost, so the shard must resume.
2. As 1, but C stops first, an image of B's disk is taken, and A and B acknowledge a write. B boots from the image. The shard must not resume.

All three have the same disks, and empty memories, in both. Waiting whenever the remaining disks are unproven would make execution 1 need an operator. An agent or client that has seen the write need not survive either.

**Tests.** `TestCopiedFilesAndEmptyDiskDoNotHideALostWrite`, `TestCopiesOfAllDirectoriesServeAndSurviveALaterLoss`, `TestOldDiskAndEmptyDiskDoNotHideALostWrite`, `TestSimulationOfRollbacks` and the scripted tests in its file. `TestOldDiskOfARebootedMachineAndEmptyDiskDoNotHideALostWrite` is expected to fail.

## Attempt: ask the other nodes

In a prototype, an agent did not take over a shard whose stored ceilingTs was below the gossiped resolvedTs. It ran on five processes with one shard.

| Run | Result |
|---|---|
| All three replicas return to copies that are 6 s old, without records | No answer, as intended, at each of six starts |
| The same, but the other two nodes are paused until 3 s after the start | The old value, also after they had continued |
| Two empty disks, an old one, and `accept-loss` | The shard stayed down, and the command timed out |

It was not kept, since it defeats the operator's remedy. Waiting for the other nodes would stop a shard whose replicas all run.
A version with history IDs in gossip, a check after the takeover, and an outage that `accept-loss` recognizes has not been built.
