# Review of the arguments that a bug cannot be fixed

Such an argument needs two executions that no node can tell apart, and that require different answers. A model that wrote none of them checked them at d1b6030, by reading unless a find is linked.

| Bug | Verdict | What can be told apart |
|---|---|---|
| [old-disk-and-second-loss](bug-old-disk-and-second-loss.md) | Valid if no sync record survives | The second node's record. Shown on real processes; its entry has the result. |
| [memory-snapshot-skips-recovery](bug-memory-snapshot-skips-recovery.md) | Valid | [Restarted peers with later entries](bug-resumed-leader-corrupts-restarted-peers.md), since fixed. The review missed a clock that has lost time, also since fixed. |
| [two-old-voters-serve](bug-two-old-voters-serve.md) | Valid | Nothing found |
| [former-replicas-serve](bug-former-replicas-serve.md) | Valid if both copies reboot | One surviving record, as in the first row |
| [given-up-node-keeps-serving](bug-given-up-node-keeps-serving.md), [cluster-copy-accepted](bug-cluster-copy-accepted.md) | Valid for a client without state | A client that has reloaded its configuration, or has a session token; both since fixed |
| [outside-store-rollback-undetected](bug-outside-store-rollback-undetected.md) | Valid for two primaries and a lost host | The last second before all agents crash, since fixed at the cost of a local sync per batch of writes |
| [retry-after-import-without-horizon](bug-retry-after-import-without-horizon.md) | Not claimed | Refusing all IDs for 11 minutes would be safe. |
| [any-import-expires-undecided-ids](bug-any-import-expires-undecided-ids.md) | Valid unless the operator must state the file's origin | Nothing in the file |
| [two-intact-replicas-wait](bug-two-intact-replicas-wait.md) | Valid for the first two cases; **the third is circular** | A designated voter that resumes with the learner was tried since, and lost a write. The entry has a new argument. |
| [key-blocked-by-status-shard](bug-key-blocked-by-status-shard.md) | Valid while no reachable process knows the outcome | An outcome that another shard of the transaction or the reading client knows, since fixed |
| [page-blocked-by-other-field](bug-page-blocked-by-other-field.md) | Valid for the item's version, which every page has | The names and values alone, since fixed for the calls that return no version |
