# A wrong clock on the backup's host delays `JubileeRestorePointOld`

State: open.

Found by a model testing the operator's tools of 0.5.1. The wall clock of the backup's process was 1 h behind. After 65 s without a point, `jubilee_backup_restore_point_age_seconds` was -3534, against 66 with a correct clock. 0.5.0 does the same.

**Suspected cause.** `GetPointAge` subtracts a mark's cluster time from the local wall clock.

No fix has been tried yet. Idea: advance the cluster time of the last probe by the local monotonic clock.

**Tests.** `TestReproduction/upgrades/backup-host-clock-hides-old-point` is expected to fail.
