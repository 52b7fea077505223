# A very slow shard prevents the end of a feed's atomic units

State: open.

Found by a model while it built [the atomic units](bug-feed-card-precedes-removal.md). If two round trips from the cluster's own nodes to one of a consumer's shards take over 1 s, and writes under the prefix are continuous, every barrier breaks.
A consumer that follows gets only partial batches. A scan without `Follow` does not complete, and a snapshot does not start: both get `ErrFeedDelayed`. No answer is wrong, and no commit is paused for it.

**Why it stays.** [No unit can end](bug-feed-card-precedes-removal.md#what-is-impossible) unless writes wait for messages to and from that shard. Any bound on the pause has a shard that exceeds it,
and without one, commits on healthy shards would wait for the slow one. [Delegation](bug-distant-feed-consumer-gets-nothing.md) has removed the consumer's own distance from the limit.

**Test.** `TestUnitEndsAlthoughOneShardIsSlow`, which is expected to fail.
