# Reads with references stalled the writers of a list under message loss

State: fixed.

Found by a model reviewing [R9](bounded-reads.md), before its release. With 3% loss on 24 shards, 300 reads per second followed the reference of a list from 50 ms away. The list's 200 posts per second had a p90 of 2.3 s, against 0.31 s with the client of 0.5.0.

**Cause.** On a lossy network, or after a late shard, R9 skipped the synchronized runs. Each escalated read then locked the index through its retransmitted rounds.

**Fix.** On up to 64 shards, a one-shot read tries its synchronized runs in those cases too. The p90 was then 0.36 to 0.40 s in three runs.

**What failed.** Ignoring only the loss left a p90 of 1.4 s, since a late shard also selects locks.

**Limits.** The threshold of 64 is not measured. With more shards, or beyond the rate limit of synchronized rounds, such reads still take locks, and [delay a write by up to a lease](bug-reserving-read-starves-writers.md).
The latency model shows fewer locked runs (18 instead of 112), but no shorter maximum of the commits.

**Test.** `TestReferencedReadsUnderLossRarelyTakeLocks`. [A later rule](bug-referenced-reads-stall-writers-on-many-shards.md) has replaced the threshold and its mutation.
