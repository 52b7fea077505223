# Review of the last changes to hot keys, relays and leaders

A model that wrote none of these changes read each argument against its code. "Sound" means that it found no counterexample.
[The final check](final-check-of-0.5.md) has the runs.

## Findings

| Finding | State |
|---|---|
| Clients that were cut off from a whole zone of 22 nodes resumed after 12 s, and 1,041 calls failed. Before 1a287ee1 that took 7 s, and 182 failed. A client tried only five detours per second. One run each, with 66 nodes at 300/s. | Fixed in 595ff09c |
| 837aae11 made a write of a list wait for the maxCommitTs of a version with a cut-off status key. On six nodes with 100 clients, the p99 of such healthy commits rose from 509 and 553 ms to 3,869 and 2,294 ms. | Fixed in 302961eb below 160 shards. Larger clusters still wait. |
| The random simulation ran N8 only 17 times in 6,000 seeds. | The profile `ordered-lists` runs it in most seeds. |
| The longer retention of states tested the size of the new write, but the undo log keeps the old value. Deleted values of 1 MiB stayed four times as long. | Fixed in 9835a0a7 |
| A follower missed its election timeout if the grace shrank during the silence. Raft's random timeout still applied. | Fixed in 4e39b6bd |
| The mutation `electionGrace.leader` survived 3 of 14 runs. | Its test now runs five clusters, and detected it in 30 of 30. |
| No test covers the transport's part of [the packet pacing](packet-pacing.md): that it announces and obeys the write period. | Open. Only speed depends on it. |

## Review

| Change | Verdict, and the counterexamples tried |
|---|---|
| [Packet pacing](packet-pacing.md) | Sound. It delays a write by at most 19 ms and a cycle by 2.5 ms. The longest period still fits the byte that announces it. The first write after an idle time does not wait, and a Raft connection has no write period. |
| [Records that omit replaced puts](latency-makes-work.md#safety) | Sound, also with an undecided version below the put, a late duplicate of an omitted one, and a pin that is proposed afterwards. 0.4.0 stores records of that form too. |
| Reads that join a later refresh, and the shared timestamp of one CAS | Sound, also if a ReadAt of the same cycle has started that refresh, and for a repeated Prepare whose version is acknowledged. |
| The summary of committed writes | Sound. Loads, splits and merges all insert through the function that discards it. |
| N8 | Sound, also across a reload, a change of the sequencer, and a refresh that it shares with N7. |
| C13 | Sound. A renewed condition that sees a newer write makes the other shards stale (V4). A version that G9 has dropped meanwhile is added as after a lost reply. |
| The waits for a suspected status shard, for late tickets and between the CASes of a busy key; N7 beside a late query | Sound. N7's argument never depended on the query. The waits only delay a step. |
| [The throttle of a node](node-throttle.md) | Sound. It delays or refuses only calls that have sent nothing, and lengthens backoffs. A client of 0.4.0 decodes the reports and ignores them, so during an upgrade an overload falls on the new clients. |
| [Small shards that are sent whole](restart-time.md#with-the-paced-catch-up) | Sound. To the follower that is a delayed ordinary snapshot: it is staged beside the data, and dropped if the log overtakes it. |
| [The election grace](hot-and-saturated-nodes.md#elections) | Sound. In the Raft library, a heartbeat response without a context only marks the follower as active, and resumes appends. No read relies on a lease. |
| Replies that name the previous leader | Sound. A client accepts one exactly if the query would have returned its known leader and then the present one. |
| [The first frame after a quiescent leader's silence](quiescent-shards.md) | Sound. It delays a campaign by at most one election timeout per suspension. |
| The balancer, announced handovers at a shutdown, and the repeated queries of `wait-stoppable` | They change when handovers start, and no rule. |
| [Relays under stress](relays-under-stress.md) | They change only paths and delays. A large request now takes the relay while no direct connection exists. |
| Errors that omit referenced names, a denied probe, and imports with a service credential | Sound. A credential's name cannot contain the separator of its progress keys. |

### Changed tests

No limit, timing, workload or seed of a released fault test was loosened. These need a remark:

| Test | Verdict |
|---|---|
| `TestRequestsGoDirectlyWhileTheRelayLosesThem`, `TestRelayReturnsARequestForANodeThatItDoesNotKnow` | They went with their mechanism. Their successors also require that service continues or resumes. |
| `TestStandbyReplacesASilentRelayWithoutADial` | Its tolerance is 2 ms instead of 1 ms on a simulated clock, because one more step waits for a request. |
| `TestBacklogOfAFailoverMovesNoLeader` | It now tests the behavior in the model instead of a field. |
| `TestServiceContinuesThroughPartialPartitionsInAClusterWithCells` | New. Its injected faults come without the large write, which leaves a direct connection only once that has failed. |
| `TestFollowerThatIsFarBehindReceivesTheChangedKeysOrElseTheLog` | As strict. Padding keeps its second case on the log. |
| The tests of the client's admitted share | They went with their mechanism. `TestRefusalOfAShortTimeoutDoesNotRefuseLongerOnes` still fails on any refusal of a long timeout. Its calls now arrive in 1 s instead of 5 s, since a long call that waits for 2.5 s is refused by design. |
| `TestCertificateDecidesTheRightsOnEveryPath` | As strict. Its revoked client can no longer reload the next certificate of that name. |
