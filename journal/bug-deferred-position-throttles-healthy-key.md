# A cut-off shard made a key of a healthy shard refuse updates

State: fixed.

Found by a model testing [deferred positions](bug-token-drops-deferred-position.md). Sessions whose last shard was cut off ran 20 closures per second on a healthy key. Most failed as overloaded, as did some of other sessions.

Each operation waited 50 ms for the deferred shard, also while its transaction held the key's lock. An operation on other shards now only compares the position with the replies that its process already has.

**Cost:** if the deferred shard returns with old disks, the session is refused only from its first call on that shard.

Test: `TestDeferredPositionIsPassedOnAndRestrictsOutcomeQueries` in `internal/cluster/placement/placementtest`.
