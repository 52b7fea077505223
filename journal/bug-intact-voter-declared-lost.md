# An intact voter was declared lost

State: fixed.

Found by a model checking histories under overlapping faults. Three of nine shards stayed down although all nodes ran and only one disk was old. `status` named two lost nodes, and advised `accept-loss`.

1. Node 2 is demoted. Voter 3 is killed, so leader 1 has entries that it cannot commit.
2. Node 2 returns, and receives them. In the logs, it still lagged on exactly the six shards that later resumed.
3. Node 3 reboots with its current disk, and node 1 returns with an old or empty one.

**Cause.** Neither voter was proved current, so [R18](storage-lost-replicas.md#rules) took the learner's last entry for a commit that both had lost. Node 3 then stored that it was incomplete.

**Fix.** The detector is unchanged. A leader of two voters now sends a learner only committed entries; before, it sent all that it had synced. It splits an append at the commit index, so committed entries do not wait.

**Safety.** Raft permits a leader to send any range of its log, and to delay any message. No quorum includes the learner, so no commit waits for a held entry.
Both voters have synced each entry that the learner receives, so R18 holds only if both have lost it.

**Cost.** The learner gets an entry one commit later. If both voters lose their disks and sync records within that time, the learner has neither the entry nor evidence of it, as when it lags. Throughput was not measured.

**What remains, by reasoning.** A learner whose leader runs an earlier release can receive uncommitted entries. The [joint configuration of a demotion](bug-joint-demotion-marks-intact-voter.md) had the same gap, which is fixed.
The same faults under such a leader still need `accept-loss`, which keeps every write.

| Three processes with 30 shards | Before | After |
|---|---|---|
| Node 1 has an old disk, four runs | 18 to 20 shards stayed down | All served, with every write |
| Node 1 has an empty disk, one run | 20 stayed down | All served, with every write |
| Node 2 returns only at the end, one run | All served | Not run |

**Tests.** `TestUncommittedEntryDoesNotMarkARebootedVoterAsLost`, `TestLearnerReceivesAllCommittedEntriesWhileAVoterIsDown`, `TestSimulationOfOneLostDiskBesideALearner` and the mutations `learner.*`.
600 seeds of that simulation, of `TestSimulation` and of those with rollbacks passed.
