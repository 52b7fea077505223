# An update of one shard lost its turn after a wait of a second

State: fixed.

Found by a model reading the agent, and confirmed by a unit test only. The Prepare failed as blocked when its turn came, and its writer had to start another attempt.

**Cause.** An attempt that writes only its status shard need not give up its turn (Q6). The agent took that fact from the cached status record, which it evicts after 1 s.

**Fix.** Every waiting Prepare keeps the fact with its attempt, as those that wait for version capacity already did. There is no known cost.

**Test.** `TestSingleShardUpdateKeepsItsTurnAfterALongLockWait`.
