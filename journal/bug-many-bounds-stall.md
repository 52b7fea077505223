# Commits with many bounded additions stopped their shard

State: fixed.

Found by a model testing the protocol. Four commits with 20,000 `AddCounterWithin` each on one item stopped all keys of the shard for 13 to 41 s. So did 64 commits with 1,000 each.

**Cause.** For each pair of transactions, each bound scanned all operations of the other write, three times.

**Fix.** A write sums its deltas by name once. That alone left 8 s for the 64 commits on a busy machine, since each pair still visited 1,000 names. A guard therefore also keeps a lower bound
of its least slack. A write within that is charged in constant time, and by name only when a later one does not fit. The admitted writes are the same as before.
The other keys now wait 0.3 s in that case. An overlap test of a range with many names uses a binary search for the same reason.

**Cost.** A guard retains the sums of the writes that it has admitted.

**Tests.** `TestSlacksScanOperationsOfWriteOnce` and `TestSlacksAdmitExactlyTheWritesWithinBounds`.
