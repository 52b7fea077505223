# A read of one field waits for the slow status shard of other fields' writes

State: fixed.

- **Found by** a model testing [the fix of the version in such a read](bug-field-read-version-trails.md), whose cost it is.
- **Symptom.** A list took 10 writes per second under IDs of a node whose messages were delayed by up to 100 ms. A read of another field had a median of 275 ms, against 10 ms before.
  With delays of up to 250 ms, the slowest took 1.4 s. A condition on the same key took 8 ms.
- **Cause.** The read returns the item's version, so it waited for the outcome of each undecided write, as a read of the whole item does. It gave up only after three round trips to that shard.
- **Fix.** The read waits at most 100 ms for the writes of other fields, and 25 ms if the last round trip to the status shard exceeded 100 ms. It then marks its version as unknown.
  A read that reserves its keys has no such timeout, since its commit needs the version.
- **Result.** On real processes the median fell from 301 to 34 ms with delays of up to 100 ms, and from 1,012 to 33 ms with up to 250 ms. The slowest read took 130 ms.
- **Cost.** Those reads have no usable version.
- **Test.** `TestSlowStatusShardDoesNotDelayReadsOfOtherFields`.
