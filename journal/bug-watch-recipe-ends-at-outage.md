# The recipe for live updates ends at an outage of a card's shard

State: fixed. 0.5.0 has it.

Found by a model that followed the manual. The shard of one card was cut off for 14 s while the board's revision changed. `watchBoard` returned "no result from shard 11", and the board got no more updates.

**Cause.** The watch covers only the revision and the access list, and the recipe returned every error of the following read. A large board has cards on every shard.

**Fix.** It repeats a read that has met an unavailable shard, an overload or a conflict, after a random delay of up to 1 s. Skipping the read would leave the board stale until its next change.
Each repetition checks the user's access again. It has no cost without a fault. Programs that copied the recipe need the same loop.

**Test.** `TestWatchedBoardOutlastsAnOutageOfACardsShard`.
