# The rebuild of a dead node filled the disks of the others

State: fixed.

Found by a model testing recovery. One of four nodes died. The others had 300 MiB free, and each received a replica of 400 MiB. They filled their disks about every 10 s,
and 8 to 24% of the reads failed. `node configure --max-moves 0` did not stop that.

**Cause.** The receiver of a snapshot ignored its free space, and a full disk takes all replicas of a node out of service. The limit on moves applied only to their start.

**Fix.** The sender announces the size. The receiver [reserves it beside a margin](../docs/internals/storage.md#design), and checks the free space before each chunk of every round.
A refused snapshot is offered again without data, and `status` and the log give the reason. With max moves 0, the target of a move refuses and discards its snapshot.

**Cost.** A snapshot that fits only without the margin now waits. Each offer flushes the sender's shard, every 2 s. A refused move
[gets another target](bug-move-waits-for-full-target.md). A paused move loses its progress, and keeps `wait-stoppable` waiting.

**Tests.** `TestSnapshotThatDoesNotFitWaitsWithoutTraffic`, `TestLaterRoundDoesNotFillTheDiskOfTheReceiver`, `TestPausedMoveTransfersNothing`, `TestZeroMaxMovesPausesAMoveUnlessItIsBeingUndone`.
