# A copy that overwrites the files in place is not recognized

State: open after an attempt.

Found by a model reading the fix of [restart-forgets-copied-directory](bug-restart-forgets-copied-directory.md).
A copy from the node's last run is restored with `rsync --inplace` or `cp` over its directory, and the node has no sync records. It then looks like a lagging replica, as an old image does, so a second lost disk can lose writes silently.

**Cause.** `birth-time` keeps its inode, and gets the content that it already had.

**Attempt.** Advancing its modification time covers only tools that replace a changed file. Covering the others needs a new, synced file at short intervals.

**Test.** `TestRestoreOfACopyFromTheSameIncarnationIsDetected`, whose last check is expected to fail.
