# A gradual slowdown counts as overload for about a minute

State: fixed.

Found by a model testing overload, memory and scale. At 600 calls/s, the round trip between the nodes rose from 2 to 150 ms within 2 s. 65 to 90% of the calls were refused for about 50 s, in 5 of 5 runs. After a rise over 5 s, three quarters were still refused when the run ended at 60 s.
After the same rise in one step, none of 17,948 calls was refused from second 30 on. The estimator alone needs about 100 s in a model, not the 5 to 20 s of [an earlier entry](overload-latency.md#not-reached).

**Cause.** A shard guessed its normal latency from history. It took the least one of the whole slow period, which is that of the start of the ramp. That selected the longest wait, and then too low a latency.

**Fix.** Nodes [measure the round trips of their quorums and the calls of an outside store](service-times.md), and subtract them. No call was refused in any variant between nodes, or to PostgreSQL and etcd.

**Cost.** [A saturated link](bug-saturated-link-times-out.md) or server is noticed later. Above a round trip of about 300 ms, or beside nodes of 0.5.0, the latency must still be learned. [A client's link](bug-client-link-slowdown-refuses-calls.md) can cause refusals for a few seconds.

**Tests.** `TestLinkTimeFollowsTheRoundTripOfTheFastestQuorum`, `TestMeasuredServiceTimeIsNoQueueingAndAQueueNeverBecomesNormal`, `TestQueueInALinkOrServerIsReportedOnceItKeepsGrowing`,
`TestCallDurationsDoNotGrowWithTheBacklog`, `TestGradualSlowdownBecomesNormalAsFastAsASuddenOne` and `TestLatencyIsNormalIfFewerRequestsDoNotLowerIt`.
