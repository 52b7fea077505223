# An offline export called a lagging replica complete

State: fixed.

Found by a model that extended the export to five replicas. It was never released.

- **Cause.** `SelectOfflineReplica` required an intact voter of every quorum of the latest configuration. But the previous configuration commits that entry and all before it,
  and a replica stores a configuration as soon as it hears of it. One voter of a joint demotion could thus lack committed entries, and `export --from-data-dir` exited with 0 on its directory alone.
- **Fix.** The selected log must also reach the configuration's entry, as the floor of a recovery must. Otherwise the shard is `unconfirmed`.
- **Test.** `TestOfflineSelectionUsesTheQuorumAndPositionOfItsConfiguration` failed before the fix.
