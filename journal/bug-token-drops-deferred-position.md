# A reply's token dropped a position that was still unverified

State: fixed.

Found by a model testing [positions in session tokens](bug-cluster-copy-accepted.md). If the token's shard did not answer within 1 s, a call on another shard returned a token with that other shard's position.
Old disks of the first shard could then serve the session.

A token now keeps the unverified position, [beside that of the last shard](bug-deferred-position-hides-later-commits.md), with a flag that [exempts calls on other shards from waiting](bug-deferred-position-throttles-healthy-key.md).

Test: `TestDeferredPositionIsPassedOnAndRestrictsOutcomeQueries` in `internal/cluster/placement/placementtest`.
