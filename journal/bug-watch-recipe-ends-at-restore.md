# The recipe for live updates ends at a restore

State: fixed. 0.5.0 has it.

Found by a model running the recipe through the runbook's restore, on real processes.

**Effect.** A card's shard was down, so `watchBoard` was repeating its read when the client switched to the restored cluster. It returned `ErrInvalidToken`, and the board got no more updates.

**Cause.** A session's reads continue in another cluster only after its watch has reported the switch. The loop of that watch was still within the read.

**Fix.** `watchBoardAcrossRestores` starts the recipe again in a new session. The recipe also repeats a read that has timed out without naming a shard, as one of many rounds does. That case was found by reading, and has no test.

**Rejected.** Skipping the refused read would leave the board stale without an error if `accept-loss` has ended the session and the watched shards are intact.

**Test.** `TestApplicationFollowsARestoreIntoANewCluster` cuts off a card's shard before the restore. It failed with that error before the fix.
