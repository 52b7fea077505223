# A mark of 0.5.0 can miss an outside store's return to a copy

State: open.

Found by a model testing continuous backups on etcd. Release 0.5.0 wrote the marks, etcd returned to a copy, and the agents lost their state files, took writes and restarted once more. A backup of this release then continued without a gap.
Its latest point had a card but not the earlier removal, in 2 of 2 runs. With marks of this release, both runs had a gap and a correct point.

**Cause.** Rule B10 needs [the witnesses of a mark](bug-point-lacks-commits-after-rollback.md), which 0.5.0 does not store. It also accepts a shard whose past owners an agent of 0.5.0 has dropped; no run covered that.

**Possible fix, not tried.** On an outside store, treat both cases as a gap. Each upgrade from 0.5.0 would then have no points until a new base is complete.

**Test.** `TestReturnToACopyIsAGapAfterAMarkWithoutWitnesses`.
