# The retention deleted the point of a running restore

State: fixed.

Found by a model testing 0.5.0 against its manual. The base of the oldest point was deleted during its restore. That time's data was gone, and the target stayed closed: 4 of 4 runs.

**Cause.** The retention knew of no reader.

**Fix.** `restore` and `export --from-backup` create a *hold*, an empty object, and the retention keeps that point and all later ones (B8). A grace period alone was rejected: no length fits every restore, and it would keep deleted data longer for everyone.

- The reader creates its hold and then requires the point. The leader deletes points and then lists the holds again, before it deletes what they need. So either the reader refuses before it closes the target, or its files stay.
- An interrupted restore leaves its hold, for `--resume`. It expires by the backup's marks, like a point, so no single clock ends it, and a backup that was stopped for days does not either.
- The run that opens the cluster deletes the holds of all runs with its target.

A reader without write access cannot create a hold, and a leader of 0.5.0 ignores holds. The first is logged.

**Cost.** An abandoned restore extends the retention by up to 24 hours.

**Tests.** `TestRetentionKeepsThePointOfAnUnfinishedRestore`, `TestHoldDuringTheRetentionKeepsItsPointUntilItExpires`, and the mutations `B8.hold`, `B8.heldPointExists` and `B8.lateHold`.
