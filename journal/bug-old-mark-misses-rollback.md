# A mark of 0.5.0 could miss an outside store's return to a copy

State: fixed.

Found by a model testing continuous backups on etcd. Release 0.5.0 wrote the marks, etcd returned to a copy, and the agents lost their state files, took writes and restarted once more. A backup of this release then continued without a gap.
Its latest point had a card but not the earlier removal, in 2 of 2 runs. With marks of this release, both runs had a gap and a correct point.

**Cause.** Rule B10 needs [the witnesses of a mark](bug-point-lacks-commits-after-rollback.md), which 0.5.0 does not store. It also accepted a shard whose past owners an agent of 0.5.0 had dropped.

| Option | Assessment |
|---|---|
| Infer the witness from the past owners | Impossible. One owner below the mark and its successor above it are listed both after a return and without one. |
| A gap only on outside stores | A mark of 0.5.0 has no positions either, so nothing checks it on the bundled store. |
| A gap after dropped owners on every store | Each move of a leader to a node of 0.5.0 would start a new base, although the recorded leaders cover that case. |
| **A gap whenever neither kind of evidence exists** | Chosen. |

**Fix.** A mark without witnesses closes the base. So does a witness that an agent of 0.5.0 has dropped, unless the store records its leaders.

**Safety.** A point now follows a mark only if each shard confirms the witness, or is of the bundled store and continues the mark's position. The new rule only closes bases.

**Cost.** When the process with shard 0 is upgraded from 0.5.0, the backup has a gap, and later points wait for a new base. On an outside store, each takeover by an agent of 0.5.0 does the same, so upgrade the agents first.

**Measured.** On PostgreSQL, with a copy of `point-lacks-commits-after-rollback` that runs the executable of 0.5.0. The table counts the runs whose latest point lacked the removal.

| Release 0.5.0 runs | Before | After |
|---|---|---|
| The backup until the return | 3 of 3 | 0 of 3 |
| The agents | 1 of 3 | 0 of 3 |

**Tests.** `TestReturnToACopyIsAGapAfterAMarkWithoutWitnesses` and `TestDroppedPastOwnersAreAGapWithoutLeaderRecords` failed without the fix. They detect the mutations `B10.earlierMark` and `B10.droppedOwners`.
