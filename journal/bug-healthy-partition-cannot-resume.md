# The consumer of a healthy partition could not continue

State: fixed.

Found by a model testing watches and change feeds. While shard 7 was cut off, the consumer of shard 1 got only `ErrFeedDelayed` from its cursor.

**Cause.** Every start waited for all shards, because a cursor has a hash of all their history IDs, and the present was the highest of all clocks.

**Fix (F10).** A cursor also has a hash of its partition's histories. The consumer waits 1 s for the other shards, and then continues with that. It compares the whole hash as soon as they answer.
Probing only the partition would never notice an accepted loss on the status shard of its transactions. The end of a scan is now the point of a [barrier](bug-feed-card-precedes-removal.md), which needs only the status shards of undecided writes.

**Limits.** [A new consumer](bug-new-partition-needs-all-shards.md), and one within a snapshot or with a cursor of release 0.5.0, still needs all shards at its start.

**Test.** `TestPartitionContinuesWhileAnotherShardIsSilent`.
