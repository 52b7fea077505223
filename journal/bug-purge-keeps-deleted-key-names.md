# The name of a key that was deleted during a backup survived `node purge`

State: fixed.

- **Found by** a model testing the operator's tools.
- **Symptom.** `status` showed no tombstone, the purge exited with 0, and six files had the name.
- **Cause.** A pinned tombstone can leave the cache. Only the next periodic scan found it again, which can take hours.
- **Fix.** An agent loads the key of each pre-image before it deletes that, at the cost of one read. `node purge` also [scans all records](bug-purge-after-backup.md).
- **Tests.** `TestReleaseCollectsTombstoneThatLeftTheCache`, `TestPurgeRemovesWhatABackupHasKept`.
