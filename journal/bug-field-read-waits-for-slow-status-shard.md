# A read of one field waits for the slow status shard of other fields' writes

State: not reached.

- **Found by** a model testing [the fix of the version in such a read](bug-field-read-version-trails.md), whose cost it is.
- **Symptom.** A list took 10 writes per second under IDs of a node whose messages were delayed by up to 100 ms. A read of another field had a median of 275 ms, against 10 ms before.
  With delays of up to 250 ms, the slowest took 1.4 s. A condition on the same key took 8 ms.
- **Cause.** The read returns the item's version, so it waits for the outcome of each undecided write, as a read of the whole item does. It gives up only after three round trips to that shard.
- **Why the fix stays.** A fixed deadline would return an old version whenever that shard is slow. A reply that marks its version as uncertain would avoid both.
- **Test.** `TestSlowStatusShardDoesNotDelayReadsOfOtherFields` is expected to fail.
