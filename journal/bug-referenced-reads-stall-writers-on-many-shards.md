# On more than 64 shards, reads with references delayed the writers of a list under message loss

State: fixed.

Found by a model testing [the fix for few shards](bug-referenced-reads-stall-writers-under-loss.md). 0.5.0 does not have it. The same load ran on 128 shards: 3% loss, 200 posts per second to a list, and 300 reads per second of its reference from 50 ms away.
In three runs on a busy machine, the posts had a p90 of 3.3, 0.99 and 0.76 s, and took up to 6.5 s. The p90 was 0.32 s with the client of 0.5.0, and 0.04 s with reads that follow no reference. No call failed.

**Cause.** Above 64 shards, a lossy network still made each escalated read lock its index (R9), through its retransmitted rounds. Even one such lock per second starts queues of writers that last for seconds.

**Fix.** On a lossy network or after a late shard, a one-shot read repeats ordinary runs until its 20th round. One synchronized run follows, and only then a locked one. This replaces the threshold of 64 shards.

| Rule, on 128 shards | p90 of the posts in each run |
|---|---|
| Before | 1.25 s |
| Synchronized runs, as on few shards | 0.52 s, with a median of 0.28 s |
| Ordinary runs until round 22, then locks | 0.33 and 0.56 s |
| Ordinary runs until round 30, then locks | 0.24, 1.07 and 0.21 s |
| Ordinary runs without a bound | 0.19 s |
| The fix | 0.32, 0.32 and 0.30 s, with medians of 30 to 44 ms |
| The fix, on 24 shards | 0.31, 0.26 and 0.38 s |

**Safety and bound.** Only the choice between the existing kinds of run changes. The ordinary runs end by round 29, so the synchronized run of 11 rounds and the locked one of 10 still end within 50.

**Cost.** The median of the reads rose from 0.11 to 0.21 s, with a list that no longer stands still. In the latency model with 2,000 shards, 3 to 5% loss and nearly the final rule, locked runs fell from 66 to 11 and from 33 to 10.
But the reads' p99 rose by about 1 s, and the longest commit did not fall. Reads beyond the rate limit of synchronized rounds still take locks at once.

**Tests.** `TestReferencedReadsOfManyShardsUnderLossRarelyTakeLocks`, which fails with the mutation `R9.furtherRuns`, and `TestReproduction/limits/referenced-reads-stall-writers-on-many-shards`.
