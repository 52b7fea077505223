# The error for a blocked key named a healthy shard

State: fixed.

Found by a model reproducing [key-blocked-by-status-shard](bug-key-blocked-by-status-shard.md). A read waited briefly for its key's shard to restart, and then for a paused status shard until its deadline. The error named the first.

**Cause.** A request that had once been parked counted its whole duration as an outage of its shard.

**Fix.** The outage ends when that shard reports a blockage.

**Test.** The last part of `TestBlockedKeyNamesTheStatusShard` failed before.
