# A copy that overwrites the files in place was not recognized

State: fixed.

Found by a model reading the fix of [restart-forgets-copied-directory](bug-restart-forgets-copied-directory.md).
A copy from the node's last run is restored with `rsync --inplace` or `cp` over its directory, and the node has no sync records. It then looks like a lagging replica, as an old image does, so a second lost disk can lose writes silently.

**Cause.** `birth-time` keeps its inode, and gets the content that it already had.

**Fix.** A running node replaces `birth-time` by a new, synced file twice a second, and at shutdown.

A copy from the last 0.5 s before a crash has the current `birth-time`. So before it opens its log, a node also looks for [the traces of the tools](../docs/recovery.md#old-disks).
The change time alone is no evidence, since `chown -R` advances it too. `cp -a` leaves the same times as that, but truncates the preallocated reserve.
The rule only adds waiting, and only beside a voter that has lost its data.

| Three processes; node 3's disk is lost, and node 2 reboots | Before | After |
|---|---|---|
| With such a copy, by `rsync -a`, `rsync -a --inplace`, `cp -r` or `cp -a`; three runs each | The write is lost silently | The shard waits |
| With its own disk, after a kill under load; `chown -R` follows every second kill | Not run | It resumes, 20 of 20 times |

Without birth times, or for `cp -a` without a reserve, such a copy equals an image, which is [old-disk-and-second-loss](bug-old-disk-and-second-loss.md).

**Cost.** Four syncs per second and node, outside the path of requests. Their effect on latency was not measured. A tool that copies a running node's directory can report that `birth-time.tmp` has vanished.
A directory counts as a copy if another program has changed only its log's attributes, or if the wall clock was set back to before the creation of its last segment.

**Tests.** `TestRestoreOfACopyFromTheSameIncarnationIsDetected`, `TestCopyFromTheEndOfARunIsDetected` and those in `internal/storage/filetimes_test.go`.
Three tests skipped if the code under test returned no birth time, which a regression could cause. They now ask the kernel themselves.
