# Many busy names starve the watches of a whole item

State: fixed. It was in no release.

Found by a model testing [the queues per name](bug-watch-stale-behind-cut-status-shard.md). With 100 watches of a whole item and 1,000 of distinct names, at two puts per second, the oldest result was 29 s old after 30 s. Release 0.5.0 had 1.0 s.

**Cause.** Each queue got one turn per round, whatever its length, so the delay was the product of the two numbers.

**Fix.** Every second turn goes to the oldest entry of the key. No entry then waits for more than twice as many others as in one queue, and a rare name still passes a long one.

**Test.** `TestManyBusyNamesDoNotStarveASharedSelection`.
