# A cut-off shard delays the watches of healthy shards

State: fixed. 0.5.0 has it.

Found by a model testing watches. With 20,000 watches that needed a cut-off shard, a watch of a healthy one delivered after 36 s, with no interruption.

**Cause.** The watches of a client share 256 permits for reads. A waiting read held one for 500 ms, and the wait for a permit had no timeout.

**Options.** Giving no permit to a read of a suspected shard would miss the reads that another shard blocks, which W2 now starts. Parking covers both.

**Fix.** A read releases its permit when it is parked, and the wait for a permit counts toward the interruption. The healthy watch now delivers within 0.1 s.

**Cost.** More reads of watches are parked at once, within the client's limit for parked calls.

**Test.** `TestCutOffShardDoesNotDelayTheWatchesOfOthers`.
