# A read-only closure that followed a pointer timed out

State: fixed.

Found by a model testing the [removal of rule V7](bug-real-time-order-needs-clocks.md). A closure read a board, worked for 300 ms, and read the newest card that the board named. On 192 shards, half of the calls timed out.

**Cause.** Each run read a new card, whose originTs was above the client's old watermark of its shard. The validation (V2) then found the board changed.

**Fix.** After two such restarts, the reader asks all shards for their watermarks before each run (V3). They are ordinary watermarks, so the safety argument is unchanged. None of 20 calls fails, with 2.2 runs on average.

**Cost.** One round to all shards, without store requests. Concurrent closures share it, and a writer sends at most 10,000 such requests per second. A card that is written during that round still causes a restart.

**Test.** `TestReadOnlyClosureFollowsPointerToRecentKey`.
