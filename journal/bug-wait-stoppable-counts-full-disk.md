# `wait-stoppable` counted a node whose disk was still full

State: fixed.

Found by a model testing disk faults. The full node reopened every 3.5 s and voted briefly. `wait-stoppable` then permitted a stop that took every shard down, and `/readyz` was sometimes 200.

**Cause.** Only the controller took [recurring failures](bug-full-disk-never-marked-dead.md) into account.

**Fix.** `wait-stoppable`, `status`, `/readyz` and `jubilee_storage_failed` do so too.

**Cost.** After the repair of a disk that has failed twice, they wait for at least 20 s.

**Test.** `TestDiskBetweenRecurringFailuresIsNoIntactReplica`.
