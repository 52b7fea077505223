# A lost mark of the latest point ends a continuous backup

State: fixed.

Found by a model testing the operator's tools of 0.5.1. The mark of the latest point was deleted or truncated while the backup was stopped. Every start then exited with 2, although the manual promises a new base. 0.5.0 exits too.
The backup continued after damage to a log, a shard file or a base's mark, and after any such damage while it ran.

**Cause.** `copyIntervals` and `publisher.loadState` return the `ErrInvalidInput` of that mark, which ends `Run`.

**Fix.** A lost mark of the latest point closes its base, and the next interval is a gap. The same mistake ended the backup at a damaged later mark, and at a lost one of the next base. Those are now gaps too.
A missing mark whose logs or base exist would be created again with another timestamp. The leader stores an empty file in its place instead.

**Tests.** `TestMarkThatIsLostWhileTheBackupIsStoppedStartsANewBase` deletes or truncates four kinds of mark. `TestReproduction/upgrades/lost-mark-ends-continuous-backup` repeats the case on real processes.
