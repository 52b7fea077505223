# A restore that e4c8eb3 began let an ID apply twice after its resumption

State: fixed.

- **Found by** a model testing upgrades.
- **Symptom.** The retry of a restored transaction from a fast clock committed again.
- **Cause.** e4c8eb3 had expired only the IDs before its start, and a resumption expired none.
- **Fix.** If the progress item is from an earlier release, the resumption first raises each idHorizon to the backup's bound. It costs what any restore of that backup costs.
- **Test.** `TestResumedRestoreOfAnEarlierReleaseExpiresTheIDsOfItsBackup`.
