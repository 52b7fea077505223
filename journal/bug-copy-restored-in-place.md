# A copy that overwrites the files in place was not recognized

State: fixed.

Found by a model reading the fix of [restart-forgets-copied-directory](bug-restart-forgets-copied-directory.md).
A copy from the node's last run is restored with `rsync --inplace` or `cp` over its directory, and the node has no sync records. It then looks like a lagging replica, as an old image does, so a second lost disk can lose writes silently.

**Cause.** `birth-time` keeps its inode, and gets the content that it already had.

**Fix.** A running node replaces `birth-time` by a new, synced file twice a second, and at shutdown. Advancing its modification time had covered only tools that replace a changed file.
The change time is no evidence, since `chown -R` advances it too, and an overwrite keeps the inode's generation.

A copy from the last 0.5 s before a crash has the current `birth-time`. It equals an image, which is [old-disk-and-second-loss](bug-old-disk-and-second-loss.md).

**Cost.** Four syncs per second and node, outside the path of requests. Their effect on latency was not measured. A tool that copies a running node's directory can report that `birth-time.tmp` has vanished.

**Tests.** `TestRestoreOfACopyFromTheSameIncarnationIsDetected` and `TestCopyFromTheEndOfARunIsDetected`.
