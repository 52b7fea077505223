# A snapshot round held one block of every flush

State: fixed.

Found by a model testing recovery. While items of 3.7 MB were overwritten, the second round of a rebuild took a leader with a budget of 384 MiB to 735-1,262 MiB.

**Cause.** An iterator held the current block of each run, and a round merged all flushes since the previous one. Scans used the same iterator.

**Fix.** The runs of an iterator share 32 MiB, or 8 MiB in a scan, with at least 384 KiB each. A run whose block exceeds its share keeps only the key until its record is selected.
A round covers at most 80 flushes.

**Cost.** Such a block is read twice if it has the newest value of its key.

**Tests.** `TestIteratorOverManyLargeBlocksHasBoundedBuffers`, `TestSnapshotRoundReadsABoundedNumberOfFlushes`.
