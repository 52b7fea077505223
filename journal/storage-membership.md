# Moving replicas without trusting a disk

## Problem

[Restart recovery](storage-recovery.md) asks "both other replicas" for their term and log. Once replicas move, a restarted
replica does not know who those are: its disk may be empty, or a copy from before a move. Three things can go wrong.

1. It asks the wrong nodes. Former replicas form a *ghost group*, which serves old data or bootstraps the shard empty.
2. It asks too few. A vote or acknowledgment of its earlier incarnation sits with a node that it does not know as a voter.
3. It asks too many. A dead node blocks every restart for as long as it is a member, and a rebuild takes minutes.

## Design

A *configuration* is a generation number, the members, the voters and, while joint, the outgoing voters. Each entry holds a whole
configuration. Committed configurations form one sequence, so anyone who knows one may tell anyone else, and the highest
generation wins. A replica uses the highest that it has heard of, even if its log has not reached that entry. It is stored with the log
and with the applied state, and it remains as a tombstone after the replica is deleted.

| Rule | Why |
|---|---|
| R1. Every Raft message names its sender's generation. A receiver that is behind drops it and asks for the configuration. | Whoever acknowledges entry g+2 knows that g+1 is committed. etcd gets this from a stored commit index, which we lack. |
| R2. Voters change only through a joint configuration. | Every quorum of generation g±1 contains a majority of the voters on one side of g. |
| R3. Recovery needs reports of its own generation from all voters, on both sides. A higher generation restarts it. | Leads from a stale trio to the real one. |
| R4. It also needs the report of a learner that a *proposed* configuration promotes, if any report names one. | That entry may be committed, and the learner a candidate with the old incarnation's vote. |
| R5. The floor is at least the position of the configuration's entry. | A shard that has moved never starts empty or from before the move. |
| R6. Vote requests, appends and heartbeats of a non-voter are dropped. | A former voter, whom recovery did not ask, cannot complete a quorum. |
| R7. A member has the generation at which it joined. Older messages from or to it are dropped, and a replica whose join generation changes is deleted first. | Deleting a replica loses its acknowledgments without a new incarnation. |
| R8. A leader steps down if it learns a configuration other than by committing it, and if a voter restarts while the voters are not a plain trio. | Its `Match` values would be counted against another quorum. The remove-and-add reset of `Match` would pass through a quorum of one. |
| R9. If two voters are empty, an empty one joins only once the caller confirms that its table is current, and the table's nodes know no later generation. | See "Ghost groups". |
| R10. A replica's data is deleted only by a committed configuration, which a leader proposes once three voters hold the previous one. | Three durable copies throughout. |

## Argument

R restarts and collects reports of generation g from the set W of R3 and R4. Each sender has fenced R's earlier incarnations. Consider
a quorum, for an election or a commit, that counts the old R, under generation h.

- *h ≥ g+2.* Entry g+2 was committed under g+1, by a quorum that contains a voter of g other than R (R2). By R1 that voter knows g+1,
  so it did not report g.
- *h = g+1.* Entry g+1 is in the log of a voter of g other than R, so its voters are in W (R4), and the candidate or leader has reported and
  fenced. If g+1 is joint, its quorums contain a majority of g's voters; otherwise its voters are among g's. So the floor, which is taken
  from the voters of g alone, covers what it committed.
- *h = g.* This is the argument for a fixed trio.
- *h < g.* The quorum contains a voter of g other than R, or one that has since acknowledged a later configuration. If it took part
  before it reported, its term and log carry over. Afterwards it serves only a voter of g (R6), and those have fenced the old R.

*Liveness.* The floor comes from voters only, and its owner may campaign.

## Ghost groups

A ghost needs every voter of a replaced configuration to be ignorant of its replacement. A node that was dead during its removal is ignorant
with a healthy disk, but it cannot join without the others' reports, and a majority of them had acknowledged the change. Their replicas or
tombstones point to the next generation, and so on to the present one. If those nodes are gone, the stale replica waits; the placement
table carries each shard's last configuration and ends that wait.

Three empty disks are different. To the trio, "first start" and "wiped after the shard moved away" are the same state, and the
real group may be unreachable. No protocol among them can tell. So R9 asks the caller. A stale table can only delay the shard; the caller's
one duty is not to *claim* that a table is current when it is not. What remains is a trio of which at least two hold old data, all
three have forgotten the move, and none has a table that records it. That takes an old copy of a disk, on top of two more faults.

## A dead voter

A silent voter that the table no longer lists is demoted *first*: {A,B,C} becomes {A,B} with learner C, and only then D is added. With C dead, the
quorum was A and B anyway. Now B can restart during the rebuild with A's report alone, and D can recover at all. C keeps its data until D votes. The price: if C was
merely cut off, it cannot stand in for A or B until a leader has promoted it again. So a voter that the table still lists was
at first never demoted. [storage-lost-replicas.md](storage-lost-replicas.md) changed that, and replaced `--lost-nodes`.

## Options

| Option | Verdict |
|---|---|
| Single-voter changes, 3 → 4 → 3 and 3 → 2 → 3 | My first design; it failed on paper. Entries can commit on R and C just before C is demoted. If R then loses its disk, a floor without C loses them, and a floor with C is never reached, because a learner cannot campaign. In a joint configuration C can. |
| Recovery asks every member, learners too | Simpler than R4, but a dead learner blocks restarts. |
| Take the replica set from the table | Safety would depend on its freshness. |
| Skip recovery after a clean shutdown | Unsafe. A copy of a cleanly closed directory is the usual kind of old copy, and carries the same mark. |
| Remove `--lost-nodes` | It is no longer needed to replace a node. It remains for a restart between a voter's death and its demotion: only the operator can rule out that the silent node holds later writes. |

## Rate limit

The sender spaces its chunks, and the receiver returns a delay in each acknowledgment, because a new node receives from many senders. Delaying the
acknowledgment itself would trigger resends. Raft would catch up a new replica from the log while that still starts at index 1, which bypasses the limit
for up to `LogRetentionBytes`. So a log that has seen a configuration change reports index 0 as compacted.

## Evidence

Each rule was removed alone with `go test -overlay`. The tests are in `internal/storage`.

| Removed | Failing test | Symptom |
|---|---|---|
| R1 | `TestReplicaAcceptsNoEntriesFromALaterGeneration` | State |
| R2 | `TestJointConfigurationNeedsBothMajorities` | A read without the old majority |
| R3: equal generations | `TestRecoveryDiscardsTheReportsOfAnEarlierGeneration` | State |
| R3: learning from peers | `TestStaleGroupDoesNotServe` | No progress |
| The tombstone | `TestStaleGroupDoesNotServe` | The ghost answers |
| The configuration in the log; in the engine | `TestConfigurationSurvivesInTheLogAndInTheEngine` | State |
| R4 | `TestRecoveryWaitsForALearnerWhosePromotionIsProposed` | State |
| R5 | `TestMovedShardWithoutAnyCopyDoesNotRestartEmpty` | An empty shard answers |
| R6 | `TestFormerVoterGetsNoAnswerToItsCampaign` | Messages |
| R7: old messages | `TestReplicaThatReturnsIgnoresTheMessagesOfItsPredecessor` | Raft panics |
| R7: deletion first | `TestForcedConfigurationUnblocksTheReplacementAfterASecondRestart` | The old replica is reused |
| R8: a later configuration | `TestLeaderStepsDownOnHearingOfALaterConfiguration` | State |
| R8: a restart | `TestRestartOfTheOnlyOtherVoterCommitsNothing` | A write is acknowledged from one disk |
| R9: the caller; the table's nodes | `TestWipedInitialReplicasDoNotBootstrap` | The ghost answers |
| R10: promotion; removal | `TestOldReplicaKeepsItsDataUntilThreeVotersAreCurrent` | State |
| Demoting a silent voter | `TestDeadNodeBlocksNoRestartDuringOrAfterItsReplacement` | No progress |
| The table version in the configuration | `TestLeaderWithAnOldTableDoesNotUndoAMove` | The move is undone |
| Resuming a deletion | `TestCrashAtEachOperationOfDeletion` | Keys remain |

"State" means that the test inspects the status, and does not stage the wrong answer that the rule prevents.

Five removals survived at first. Three had no test yet. The test of R10 read the configuration of the removed node, which was stale and
looked right. The fifth was a part of R4 that also consulted the replica's own log; the argument does not need it, and I deleted it.

`TestRandomMoves -faults 40` passed 300 seeds from 100, and 200 seeds from 1000 with `-lease-reads`: 20,000 faults, of which 3,069 destroyed
data; 28,000 configuration changes; 8,400 deleted replicas; 18 million checked operations. It found no bug. The single-voter design's flaw, and the
quorum of one in R8, were found while writing the argument; each needs a conjunction that random faults are unlikely to produce.
