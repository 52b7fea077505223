# The audit ran `accept-loss` without a reason

State: fixed.

- **Found by** a model reading the history.
- **Symptom.** Since e0014c0, the audit ran the command in every round with a dead node and any fault of 6 s. That could end an outage that should have failed the audit.
- **Cause.** It checked neither the order of the two faults, nor whether a shard waited, nor why.
- **Fix.** The other fault must have lasted 6 s before the node died. Every shard that does not serve must then have the dead node as one of two voters, and a node with such a fault
  as a learner. Any other outage must end by itself. The checker still allows no lost write.
- **Tests.** `TestOnlyALongFaultBeforeTheFailureAllowsADemotion`, `TestOnlyADocumentedOutageAllowsAcceptLoss`, and on real processes `TestAuditResumesAShardAfterTheDocumentedOrderOfFaults`.
