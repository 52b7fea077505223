# One slow barrier stopped a feed for 12 s

State: fixed.

Found by a model testing [the atomic units](bug-feed-card-precedes-removal.md), which had caused it. One node was stopped for 0.85 s. A consumer then got nothing for 8 to 12 s after its return, and an `ErrFeedDelayed` that named a healthy shard.

**Cause.** The interval between pauses was 12 to 24 times the duration of the single latest barrier, and no barrier ran during it. Less than 256 KiB was not delivered meanwhile.

**Fix (F11).** The interval follows the median of three barriers. If a pause is more than about 1 s away, barriers without a pause continue, which also corrects three slow ones in a row.
A pause that ends too early doubles only the next timeout, and no longer the interval. A consumer that follows gets a partial batch after 1 s.
If all shards answer, `ErrFeedDelayed` says that writes prevent the end of a unit.

**Cost.** During a long interval, a consumer sends barriers at the rate of one whose writes are sparse.

**Tests.** `TestSlowBarriersDoNotStallTheConsumerAfterwards`, and `TestUnitEndsAlthoughOneShardIsSlow` for the partial batches. On real processes, the longest of six stalls is now 1.6 s.
