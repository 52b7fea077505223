# An interrupted `up --store` could not be repeated

State: fixed.

- **Found by** a model reviewing [the fix for the bundled store](bug-up-interrupted-creation.md).
- **Symptom.** After SIGINT or SIGKILL in the first 0.7 s, 7 of 30 repetitions failed with "wrong store". Now none does.
- **Cause.** `cluster.yaml` was written before the store's shards. A kill left it with shards missing. An error deleted it, and with it the ID that some shards had.
- **Fix.** The order is now: the file `pending-cluster-id`, the shards, the cluster's files, the removal of the first file. A repetition reuses that ID, and replaces only
  lease records that have it and were never acquired. `init` and `jubileeagent.CreateCluster` share this. The repetition also replaces that ID's incomplete files; a second review found that only `up` did.
- **Cost.** None.
- **Tests.** `TestOnlyTheFilesOfThePendingIDAreReplaced`, `TestCreationIsRepeatableAfterAnInterruptionAtEachRequest`, `TestAcquiredLeaseIsNeverInitializedAgain`, `TestCreationIsRepeatedUntilItsFilesAreComplete`.
