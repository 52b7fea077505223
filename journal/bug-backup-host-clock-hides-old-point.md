# A wrong clock on the backup's host delays `JubileeRestorePointOld`

State: fixed.

Found by a model testing the operator's tools of 0.5.1. The wall clock of the backup's process was 1 h behind. After 65 s without a point, `jubilee_backup_restore_point_age_seconds` was -3534, against 66 with a correct clock. 0.5.0 does the same.

**Cause.** `GetPointAge` subtracts a mark's cluster time from the local wall clock.

**Fix.** The age uses the cluster time of the last probe, advanced by the monotonic clock. It is at least the monotonic time since the process saw the point, which covers a step back of the cluster time and the time before the first probe.

**Tests.** `TestPointAgeIgnoresTheOffsetsOfClocks`. `TestReproduction/upgrades/backup-host-clock-hides-old-point` repeats the case on real processes.
