# A log write made a replica forget that its disk was old

State: fixed.

Found by the simulation while a model changed the copying of log entries. Two voters with old disks stayed down, as they should, but after another restart they served without an acknowledged write.

**Cause.** The sync record that proves a disk old is deleted by the replica's first log write. The floor taken from it was only in memory, unless that write happened to include
a configuration. A truncation, as in each purge, does not.

**Fix.** Every write of a replica that has such a floor, and has not joined Raft, stores the floor. The record is deleted only after that write is synced.

**Test.** `TestOldDiskStaysIncompleteAfterATruncationAndARestart`.
