# A feed's snapshot read eight shards at a time

State: fixed.

Found by a model that ran every command on 2,000 shards with a delayed network. The snapshot of two items had not ended after two minutes on saturated cores. How much of that its barrier took was not measured.

**Cause.** At most eight shards had a page in progress, however small the pages were. So 2,000 shards took 257 round trips, and each lost message stopped all eight.

**Fix.** The limit grows with the number of pages that have arrived, up to 128. The buffer still bounds it, by the largest page so far. One empty shard thus permits no more than before.

**Cost.** If over eight pages are small and the following ones large, up to 128 of those can exceed the buffer instead of eight. Hashed keys make that unlikely.

**Tests.** `TestSnapshotFetchesManySmallShardsConcurrently` requires fewer than 40 round trips. `TestOneSmallShardDoesNotFillTheBufferOfASnapshot` checks the memory.
