# Old disks answered "aborted" to the session that held the commit's token

State: fixed.

Found by a model testing [positions in session tokens](bug-cluster-copy-accepted.md). `Settle` and `GetOutcome` began 3 s before the nodes started on old disks, and reported an acknowledged commit as aborted.

The check of a token took a call's shards from admission control, which exempts outcome queries, the settlement of predecessors, and transactions with reservations.
So it deferred the position of the very shard that the call then waited for. It now uses `GetQueriedShards`, which has the shards of all keys and transaction IDs of the call.

Test: `TestDeferredPositionIsPassedOnAndRestrictsOutcomeQueries` in `internal/cluster/placement/placementtest`.
