# A snapshot to a hung disk never ended

State: fixed.

Found by a model testing the storage engine. Transfers to a node with a frozen volume held both slots of every leader, so a drain rebuilt nothing.
They also pinned every later flush: 1,125 MiB of files for 85 MiB of data.

**Cause.** A transfer ended only if the receiver was silent in Raft, and this one answered heartbeats.

**Fix.** A node [falls silent while its disk hangs](bug-hung-disk-reported-ok.md). Its transfers end 15 s after the start of the hang, and it is offered no other.

**Test.** `TestSnapshotToAHungDiskReleasesItsSlotAndFiles`.
