# No election ended while a vote took longer to sync than the election timeout

State: fixed.

Found by a model testing the bundled store of 0.5.0, on three processes whose disks took 700 ms per cache flush.

**Effect.** With one such disk and the leader killed, no commit succeeded in 60 s, and the term rose to 37 to 45. With three such disks and no failure, the leader was lost, and the term rose to 32 and 39.

**Cause.** A vote is sent after its sync, but candidates and voters started the next term after a fixed 0.5 to 1 s. A leader whose log write stalled for 2.5 s also handed over to a follower that was as slow.

## Options

| Option | Verdict |
|---|---|
| Double the timeout after each abandoned election | Not built. It needs several elections of slow syncs, and after message loss it delays the 5 s in which an intact majority must serve. |
| Add the sync times of the frames to the timeout | Not built. They are capped at 250 ms, and an idle follower has no recent sample. |
| Abandon an election only once a quorum has shown that its votes are no longer pending | Chosen. It has no timeout, and no new message. |

## Fix

| Rule | Mutation |
|---|---|
| Raft's clock stops while a replica without a leader has an unsynced vote. | `election.ownVote` |
| Such a replica drops requests for pre-votes. Its grant would leave together with its vote, and depose the winner. | `election.preVote` |
| A candidate's clock stops one tick before the shortest timeout, until a quorum has answered a probe. | `election.otherVotes` |
| The probe is a request for a pre-vote. Its answer waits for the same syncs as the vote, so the vote has arrived or is lost. | `election.probe` |
| A leader with a stalled log hands over only to a follower that has synced the stalled entry in a sixth of its age. | `election.slowSuccessor` |

**Safety.** The rules change when Raft's clock ticks, and which pre-votes exist. A pre-vote changes no stored state, and Raft is safe with any clock.

**Progress.** A candidate without answers from a quorum could not have won a pre-vote either. Nodes of 0.4.0 and 0.5.0 answer the probe, since it is an ordinary message.
A pending vote blocks only pre-votes whose answers would have waited for the same sync, so a quorum with fast disks elects a leader without that node.

**Cost.** One probe per silent voter and heartbeat interval, from 0.3 s into an election. An election that ends sooner sends none.

## Evidence

| Three processes, 700 ms per flush, 60 s | 0.5.0 | Now, first run |
|---|---|---|
| One slow disk, leader killed | 0 commits, term 37 to 45 | 8 of 9 commits, term 3 |
| Three slow disks | Leader lost, term 32 and 39 | 7 of 9 commits, term 2 |

Those runs had a ratio of 3 for the handover, and the second still had one handover between equal disks. A sync that waits behind the node's other files takes up to 2.8 flushes, so the ratio is now 6.
Three slow disks then kept term 1, and all 12 or 13 commits succeeded in each of three runs. With one slow disk, 7, 6 and 6 of 8 commits succeeded within their 15 s, and the term ended at 3.

**Tests.** `TestOneElectionEndsAlthoughVotesSyncSlowly`, with syncs of 3 s, `TestCandidateRepeatsAnElectionWhoseVoteWasLost` and `TestLeaderWithASlowDiskHandsOverOnlyToAFasterOne`.
The simulation's slow disks drew each latency from 0 to 0.5 s, so some vote was always fast enough.
