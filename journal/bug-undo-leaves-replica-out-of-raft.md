# After an undo with a retained copy, that node never rejoined

State: fixed.

- **Found** by a model testing recovery. After a reboot, two originals served, and the node on its `retained-1` stayed `recovering`.
- **Cause.** The copy stores a rollback floor of the mistaken history, which only a later history voids. The undo had started none.
- **Fix and cost.** [`node undo`](bug-undone-history-returns.md) always starts one.
- **Tests.** `TestUndoneHistoryDoesNotReplaceCurrentReplicas` requires that history for serving shards. In `TestForcedConfigurationUndoesAHistoryWithoutData` all replicas join it.
