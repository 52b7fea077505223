# The runbook's restore ended the consumers of feeds

State: fixed. 0.5.0 has it.

Found by a model following the runbook on real processes.

**Effect.** The applications switched to the restored cluster before its feeds were created, so each consumer ended with `ErrFeedNotFound`. The procedure also omitted the service credentials, and left the old cluster serving during the switch.

**Cause.** The order of the steps. Clients follow a new `cluster.yaml` within a second.

**Fix.** The procedure stops the old cluster first, and replaces the files once the new one has its feeds, credentials and access lists. A restore into erased nodes stops and starts the consumers, the services with credentials, and the continuous backup.

**Rejected.** A consumer that waits for a missing feed would also wait forever for a deleted one.

**Tests.** `TestApplicationFollowsARestoreIntoANewCluster` and `TestApplicationFollowsARestoreIntoErasedNodes`. [Each failed](tests-of-the-manual.md) with the former steps.
