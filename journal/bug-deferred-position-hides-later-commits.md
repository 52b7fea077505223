# A token with a deferred position did not protect later commits

State: fixed.

Found by a model testing [deferred positions](bug-token-drops-deferred-position.md). A session committed on a healthy shard while its previous shard was cut off. After a return to older disks, it read the old value without an error.

A token had one position, and the deferred one replaced that of the last shard. It now has both, as varints in the same 100 characters.

**Limits of that size:** of several deferred positions, a token keeps one beside the last shard's. It omits the last shard's if both exceed 48 bytes. That needs a shard with at least 2^35 log entries,
2^14 terms or 128 configurations in one history, or 2^14 versions of the placement table.

Tests: `TestDeferredPositionIsPassedOnAndRestrictsOutcomeQueries` in `internal/cluster/placement/placementtest`, and `TestEvidencePairHasTheSameTokenSize` in `internal/protocol/token`.
