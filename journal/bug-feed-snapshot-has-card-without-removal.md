# A feed's snapshot had the card without the earlier removal

State: fixed.

Found by a model testing watches and change feeds. With no fault, a removal was acknowledged just after a consumer's first batch, and a card was then posted without a token.
The complete snapshot had the card and the removed member in 22 of 30 trials.

**Cause.** The pin was 250 ms above the clocks, and only a shard's scan moved its clock there. The removal, on a scanned shard, committed above the pin. The later card, on another, committed below it.

**Options.** Moving all clocks before the first scan only narrows the window. The barrier of backups (V6) holds every commit of every shard, needs three durable rounds, and would give that power to any reader of a prefix.
The [barrier of atomic units](bug-feed-card-precedes-removal.md) holds only the writes of the feed's keys on the partition's shards, and was needed anyway.

**Fix.** After the pin, the consumer runs that barrier with the pin's timestamp as its point (F9, F11). If a clock has passed the pin, or the barrier is broken, it pins again.
The safety argument is that of F11, with a point that is checked against the clocks of the second round instead of chosen from them.
This barrier may pause at once, since a broken one has already moved the clocks and so wastes the pin. After a broken one, the consumer waits 12 times its duration.

**Cost.** Three more rounds before the first page. Writes of the feed's keys wait for two of them, and for at most 0.25 s, or 1 s on a later try.

**Tests.** `TestCommitsWithinABarrierBreakIt` and `TestSnapshotBelowACommitIsPinnedAgain`. The simulation checks each complete snapshot for P7, and the audit treats it as the first unit. On real processes, 0 of 10 trials leak.
