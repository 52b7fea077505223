# A backup with an item at the key of the restore lock did not restore

State: fixed.

- **Found by** a model testing the backup tools.
- **Symptom.** An application could commit `\x00jubilee/progress/restore/` followed by 64 zeros, and `backup` copied the item. `restore` then failed
  with "the key exists with different content", and left the cluster closed.
- **Cause.** A restore keeps its lock at that key, and required every item of the backup to be absent.
- **Fix.** The item replaces the lock, in the transaction that advances its shard's position, and the restore does not delete that key at the end. Other restores
  only test that the key is absent, so they stay excluded. A resumption reads all items, so it knows of the item too. The key of the progress item itself is a hash
  of the input, which therefore cannot contain it.
- **Tests.** `TestApplicationItemWithTheKeyOfTheRestoreLockIsRestored`. On real processes, one restore failed before the fix and one succeeded after it.
- **Cost.** None.
