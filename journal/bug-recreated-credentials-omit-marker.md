# `init --cluster-id` did not list the bootstrap record

State: fixed.

- **Found** by a model following the runbook. The hosts received the listed files and started without their volumes, and 30 of 30 keys read as absent.
- **Cause.** `init` wrote `bootstrapped`, but omitted it from the files to copy.
- **Fix.** It first listed the file. Now [a bootstrap needs a single-use permit or a command](bug-second-bootstrap-without-records.md), so no node needs that record.
- **Tests.** `TestOnlyANewClusterHasABootstrapPermit` and `TestErasedInitialNodesDoNotFormANewCluster`.
