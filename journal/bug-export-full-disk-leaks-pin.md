# An export onto a full disk left its snapshot pinned

State: fixed.

- **Found by** a model testing the backup tools.
- **Symptom.** Four such exports blocked every backup for the lease.
- **Cause.** The failure of the first checkpoint returned without a release, and no run can resume without a checkpoint.
- **Fix.** The export releases the snapshot there.
- **Tests.** `TestExportWithoutFirstCheckpointReleasesSnapshot`.
