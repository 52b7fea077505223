# A deposed leader held its clients for 4.5 s

State: fixed.

Found by a model testing the [fix for two slow survivors](bug-zone-loss-leaves-pair-without-leader.md), which introduced it. No answer was wrong.

**Trigger.** A leader has not heard one follower for 1 s. It then loses the other, while the two reach each other and clients still reach all three. For example, node 3 pauses for 2 s, and node 1 is cut off from the other nodes as it resumes. Five replicas behave alike.

**Effect.** The followers elected a successor within about 0.5 s, but the shard's calls waited until the former leader stepped down.

| Three runs each | Time until all shards commit |
|---|---|
| With the pause | 4.65 to 4.86 s |
| Without the pause | 0.62 to 0.96 s |
| With the pause, on the nodes before that fix | 0.85 to 0.91 s |
| With the pause, after this fix | 1.31 to 1.39 s |

**Cause.** `isAwaitedForLastQuorum` keeps the leader for 3 s more. Meanwhile it accepted requests and answered pings, so `router.Table` did not count it as silent, and no copy went to another replica.

**Fix.** Once the awaited follower has been silent for 1 s beyond its grace, the node answers requests with NOT_OWNER and no hint. It keeps its term and its agent, and accepts requests again at the follower's next message.
Without that wait it would have stepped down by then. `IsQuorumStalled` is not the condition, since it is also set behind a saturated link that still delivers.

**Safety.** Any copy of a request may get NOT_OWNER, which only causes a retransmission. Requests in progress and notifications are unaffected.

**Cost.** Each request reads one flag. If the last follower was only silent, clients count the shard as down meanwhile. The saturated links of that fix were not measured again.
A leader that still sends but receives nothing [delays the election itself](review-of-elections-and-probes.md#delays), as before.

**Tests.** `TestLeaderReportsTheSilenceOfItsLastFollower`, which fails with the mutation `electionGrace.silentQuorum`, `TestRequestIsRefusedWithoutAHintWhileTheQuorumIsSilent`, which fails without the refusal, and `TestReproduction/limits/deposed-leader-holds-clients`.
