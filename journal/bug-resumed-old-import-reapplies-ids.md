# An import that an earlier release began let an ID apply twice after its resumption

State: fixed.

- **Found by** a model testing upgrades.
- **Symptom.** An import of 1217076 was interrupted, and resumed after the upgrade. The retry of an exported addition of 100 made the balance 200.
- **Cause.** Only the start of an import expired IDs, and that of 1217076 expired none. A [restore](bug-resumed-e4c8eb3-restore-reapplies-ids.md) had the same fault.
- **Fix.** The progress item records the expiry, and a resumption that finds no such record performs it.
- **Test.** `TestResumedImportOfAnEarlierReleaseExpiresTheIDsOfItsFile`.
