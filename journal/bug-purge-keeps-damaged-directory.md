# A drained node kept its damaged state, and a purge succeeded

State: fixed.

Found by a model testing the operator's procedures. `node purge` exited with 0 while four files under `damaged-1` held the deleted value.

**Cause.** The directory was released only once the node's replicas had caught up, and never on a node without any. The purge ignored it.

**Fix.** A node without replicas releases it once a current placement table assigns it no shard. A purge waits while one exists, and names it at its timeout.

**Cost.** A purge waits for a rebuild after corruption.

**Test.** `TestPurgeWaitsUntilADrainedNodeHasDeletedItsDamagedState`.
