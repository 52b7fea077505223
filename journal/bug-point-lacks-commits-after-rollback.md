# On an outside store, restore points can lack the commits after a return to a copy

State: open.

Found by a model testing the operator's tools of 0.5.1. Agents on PostgreSQL ran for 15 s without a commit after their table was copied, and then returned to that copy. They took writes, and restarted once more before the continuous backup did.
The backup saw no gap, and `verify-backup` succeeded. Its later points had a card but not the earlier removal, in 5 of 5 runs. Without the further restart, and on the bundled store, it saw the gap.

**Suspected cause.** The clocks return to below the last mark, which only rule B10 notices. It needs the records of past leaders, but agent nodes store none (`answerLeaderQuery`). So a lease that began at a higher term and write count passes. A session token of the abandoned run passed too, in one run.

No fix has been tried yet. Idea: check marks with the witness of F13, which did expire a feed's cursor in the same case.

**Tests.** `TestReproduction/upgrades/point-lacks-commits-after-rollback` is expected to fail.
