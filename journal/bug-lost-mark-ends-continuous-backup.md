# A lost mark of the latest point ends a continuous backup

State: open.

Found by a model testing the operator's tools of 0.5.1. The mark of the latest point was deleted or truncated while the backup was stopped. Every start then exited with 2, although the manual promises a new base. 0.5.0 exits too.
The backup continued after damage to a log, a shard file or a base's mark, and after any such damage while it ran.

**Suspected cause.** `copyIntervals` and `publisher.loadState` return the `ErrInvalidInput` of that mark, which ends `Run`.

No fix has been tried yet. Idea: close the base, count the mark, and store a gap for the next interval.

**Tests.** `TestReproduction/upgrades/lost-mark-ends-continuous-backup` is expected to fail.
