# A reply's token dropped a position that was still unverified

State: fixed.

Found by a model testing [positions in session tokens](bug-cluster-copy-accepted.md). If the token's shard did not answer within 1 s, a call on another shard returned a token with that other shard's position.
Old disks of the first shard could then serve the session.

A token now keeps the unverified position, with a flag that shortens later waits for that shard to 50 ms.

**Cost:** while that shard is down, each operation of the session waits those 50 ms. A token has one position, so it lacks those of the session's commits in that time.

Test: `TestDeferredPositionIsPassedOnAndRestrictsOutcomeQueries` in `internal/cluster/placement/placementtest`.
