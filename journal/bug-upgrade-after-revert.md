# An upgrade after a revert left every shard down

State: fixed.

- **Found by** a model testing the operator's tools.
- **Symptom.** One node had been down when an upgrade was reverted. At the next upgrade, two intact nodes were reported to have lost their data.
- **Cause.** Their sync records outlived the revert, and described log positions of the abandoned run.
- **Fix.** The checksum of the sync records covers the format version of the data directory. A node reads them with the version that it found, and rewrites them with
  its own. So an upgrade keeps the proof of the earlier release, and a restored copy ignores the records of the later one, also when the earlier release opens it.
  That is safe because a missing record proves nothing: the voters wait for the third replica.
- **Limit.** A copy in the same format cannot be told from an accidental rollback, which the records exist to detect. Such a revert has to empty the runtime directories.
- **Tests.** `TestUpgradeIgnoresSyncRecordsOfARevertedUpgrade`, `TestUpgradeUsesSyncRecordsOfTheEarlierRelease`.
