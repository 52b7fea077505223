# A backup with `tar --atime-preserve` makes an intact directory count as a copy

State: not reached.

Found by a model testing recovery. While node 2 is stopped, `tar --atime-preserve` reads its directory. Node 2 starts after a reboot, and node 3 with an empty disk.
The shard waited for `accept-loss` in 4 of 4 runs, and in 0 of 3 with plain `tar`. No write is lost. `chmod -R` or `cp -al` on `state` alone, and `touch` on all files, did the same once each.

**Cause.** The last log segment's change time exceeds its modification time, and the identity file's does not: GNU tar does not reset the times of an empty file, and that file is outside `state`.
`rsync -a --inplace` leaves the same trace when it restores an old copy. `touch` makes `birth-time` look overwritten, as by `cp -r`.

**Why it is open.** Ignoring these traces would turn the stop into a silent loss after such a restore, and we know no other trace that separates the cases. No fix was attempted. `status` [names the node](bug-accept-loss-omits-detected-copy.md).

A second reading found one untried idea: a clean shutdown could store the last segment's modification time in `birth-time`, which would clear an unchanged log. It changes that file's format, and covers neither a crash nor `touch`.

**Test.** `TestOriginalIsNoCopyAfterABackupThatPreservesAccessTimes` is expected to fail.
