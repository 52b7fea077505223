# The two survivors of a zone's loss stay without a leader

State: fixed.

Found by a model on 400 two-core VMs with 1,008 clients, at 150,000 transactions/s. 10 to 15 s after a zone was killed, two surviving nodes with common shards served 1 to 3 shards instead of 22 until the load ended, 15 s later.
Up to 7,000 calls/s timed out. Their event loops were half idle, but received twice as many frames as before. That run kept no logs, so its cause is inferred from the reproduction.

## Reproduction

Three nodes in network namespaces, 15 shards, and `bench` with 400 clients and 1,500/s of `boards-low-skew`, on four cores of a busy host. One node is killed. 5 s later, `tbf` limits the input of each survivor to 60% of its
previous rate for 30 s, with a buffer of 2 s. A patched build counted frames and logged the changes of leader.

In the first run, the survivors served 1 or 2 shards at the end, and almost no call succeeded. One leader stepped down after 3 s, and its follower kept naming it for 24 s. The queues of the links were then below 0.6 s.

## Causes

| Cause | Fix | Mutation |
|---|---|---|
| Any message of the leader restarted its follower's [election grace](hot-and-saturated-nodes.md), also the pre-vote requests after it had stepped down. They came sooner than the grace ended. So the follower's clock stood still, and Raft ignored them because it had a leader. | A vote request of the leader for a later term makes the follower forget it. | `failover.campaigningLeader` |
| A leader stepped down after 0.5 to 1 s without a response of its only follower. The grace follows a delay only after several samples, and needs load, which a node without leaders lacks. With round trips of 0.6 s, no new leader lasted. | A leader waits 3 s more for a follower without which it had no quorum for 1 s before. | `electionGrace.lastQuorum`, `electionGrace.lastQuorumBound`, `electionGrace.otherQuorum` |
| A late grant of the pre-vote round counted as the answer to a candidate's [probe](bug-slow-syncs-prevent-election.md). The candidate then gave up before the vote arrived. | A grant for the election's own term is no answer. | `election.lateGrant` |
| With equal logs and a delay above the range of Raft's random timeouts, each election was split. | After a split vote, the candidate with the shorter log, or else the higher ID, waits twice the election's duration, up to 5 s. | `election.yield` |
| When the delay of their only link rose, each survivor found itself slower than the other's last report. Both handed over shards, which then waited behind the link's backlog. Five runs with such moves had over 6,000 timeouts, and six without had under 2,600. | A node with one live peer does not count as slow. | `leaders.singleLink` |
| Each client probed each down shard up to 70 times per second. A node got up to 8,600 probes/s, against about 5,500 requests/s before. | From 1 s into an outage, the interval grows to 1 s. It is divided by 1 plus a 16th of the parked requests. The first copies of a probe, and one that follows a new hint, do not wait. | |

The third and fourth cause showed only in the tests, with one-way delays of 0.6 and 1 s. The guess that relay duty sustains the outage was not confirmed: a node forwarded no more requests than before.

**Safety.** The rules suspend Raft's clock, forget a leader, or repeat a heartbeat response without a context. The first two affect only when pre-votes are sent and granted. Such a response confirms no read and acknowledges no entry.

**Progress.** Both new waits are bounded. The absent voter may be cut off from the leader alone, and the leader's heartbeats would then keep the follower from electing it.

## Results

With a limit of 60%, only one of three runs before the fix stayed without leaders. These alternating runs used 16 Mbit/s, about 40%, for 24 s.

| Nodes and clients | Fewest shards served | Calls that failed as unavailable, of 51,000 |
|---|---|---|
| Before | 15; 0 for 6 s; 0 at the end | 4,172; 16,485; 35,289 |
| All rules but `leaders.singleLink` | 14 | 2,602 |
| All rules; the last run followed later | 15; 14; 15 | 2,440; 4,630; 560 |

In most runs almost no call succeeds for 8 s even then, while the accepted writes drain: that is [the saturated link](bug-saturated-link-times-out.md). In a cluster without cells, the pings of 400 clients also reached 8,000/s per node during that time, and have no backoff.
The fix has not run on 400 VMs, nor with a survivor that is starved of CPU time, as in [zone-failover](zone-failover.md).

**Cost.** A leader that loses its followers over 1 s apart steps down 3 s later than before, but [redirects its clients](bug-deposed-leader-holds-clients.md) after 1 s. After an outage of over 2 s, a client with few waiting calls notices its end up to 1.25 s later for each replica that it tries: [up to 2.3 s in a review](review-of-elections-and-probes.md#delays).
A slow node with one live peer keeps its leaders, unless it is also the busier one.

**Test.** `TestFollowerWithinItsGraceElectsALeaderThatHasSteppedDown`, `TestLeaderOutlastsASilenceOfItsLastFollower`, `TestTwoNodesElectAndKeepALeaderOverASlowLink`,
`TestSuddenDelayBetweenTheLastTwoNodesMovesNoLeader` and `TestProbesOfASmallClientSlowDownAfterAFailover`.
