# Standard Raft availability for disks that are never restored

## Problem

A stress test of release 0.4.0 by a model used 6 nodes in 3 zones, 30 shards and 1,000 transactions/s.

| Fault | Shards down until `accept-loss` | Failed calls |
|---|---|---|
| Power loss, and one node does not return | 15 | 92% |
| Power loss, and one zone does not return | 30 | 100% |
| Zone a is down, a node of zone b dies, and zone a returns | 15 | 91% |

A cut of zone a for 10 s, followed by one of zone b, failed every call although no process restarted.
A restarted replica waits for all voters, since its disk may be old. The demotion that relaxes that rule takes the vote from a zone that is absent for 6 s.

## The default cannot do better

`TestEveryWaitOfThreeVotersIsNecessary` enumerates the reports of running, restarted and empty voters with which one of three waits. Each set also arises where one lost disk and the silent voter held a commit.
[Three earlier attempts](bug-two-intact-replicas-wait.md) cover the demoted cases. I tried two more:

| Option for the default | Verdict |
|---|---|
| A sync record names its incarnation, and a running peer confirms that none came between | Not built. It needs new formats, helps no reboot, and trusts a machine that was restored with its memory, which waits today. |
| A learner joins with the reports of a running majority | Built, and safe. But it resumes no shard, and it changed how a dead voter moves: `TestCrashInEachStepOfAMove` no longer reached its later steps. With three replicas it now applies only with the setting. |

## Rules

The setting is in the placement table. Each leader copies it into its shard's configuration, as the *trusted position*: the next entry of its log.

| Rule | Why |
|---|---|
| A restarted replica is *intact* if its log reaches the trusted position, and it is neither incomplete, proved old nor a copy. So is a replica that has caught up. | A disk that was restored before the switch lacks only earlier entries. |
| After 0.5 s, an intact replica joins if intact voters are a majority on each side. | It has forgotten nothing, so this is a restart of plain Raft. Running peers still get the time to expose an old disk. |
| So does a learner whose promotion is in no report, if only leaving voters are silent. | That majority shows that no later configuration is committed, so its forgotten answers counted for nothing. A dead voter can thus be replaced. |
| An intact replica drops its floor after 2 s without a leader. | The floor may be an uncommitted entry of a node that has died since. |
| No voter is demoted. | A returning replica must vote without a leader. |
| A leader advances the trusted position when a voter rejects an append with an empty log. | A volume that was merely unmounted is an old disk when it returns, though nobody restored it. This is best effort: the third voter must learn of it. |

An empty voter still needs every report, since a silent leader may count its lost acknowledgment. So the setting is less available in one case: a disk is lost
while another node is down and not yet replaced. The default has demoted that node, and rebuilds the disk from the remaining voter.

## Switching

| Place of the setting | Verdict |
|---|---|
| Each node's table alone | Unsafe. A restored image has an old table, or gets one from a lagging peer. |
| A flag in the configuration | Unsafe. An earlier image learns the configuration, restarts, and trusts itself. |
| A position in the configuration | Chosen. Reports count only within one generation, so their senders agree on it. |

Enabling is safe while nodes are down: their logs end before the position. Disabling cannot be complete without them. A replica that missed it and an image of a second one are in exactly the state
in which they had to serve. So the command fails until every node's replicas have synced the change.

## What 0.5.1 has changed

These rules trusted a log with a damaged end, an earlier directory, and images from the time of the setting. An intact replica now also needs a [durable sync record](bug-damaged-log-tail-loses-write.md),
and [disk IDs](bug-unmounted-volume-loses-write.md) have replaced the last rule of the table.

## Evidence

- With the setting, the three scenarios of the table ended with 0 of 30 shards down and no violation, in one run each. 88, 28 and 155 of about 53,000, 53,000 and 60,000 calls failed, around the time without a majority.
  Repeated beside a full test run on the same cores, the first and third passed again, with 439 and 1,587 failed calls.
- On 6 processes sharing 4 busy cores, all 30 shards served 1.65, 1.65 and 1.82 s after the start of two zones that had lost power.
- `TestSimulationWithoutDiskRollback` switches the setting, restores images while it is off, and requires a write within 5 s from any intact majority. 750 seeds passed before I limited the rule for learners to the setting, and 150 afterwards.
- `TestEveryIntactMajorityResumesWithoutDiskRollback` enumerates safety and availability for three and five replicas. The `intact.*` mutations break each rule.

The first version failed 3 of 300 seeds. One was [an older bug](bug-abandoned-commit-index-halts-replica.md). In the others an intact majority waited.
Followers had also recorded an empty peer, so one could advance the trusted position at its next election, when another voter was down. Now only the leader does, within its term.
The first rule for learners also let a move end with two voters that could not reach each other, which `TestSourceKeepsItsVoteWhileTheTargetWaitsForAnotherVoter` caught.
