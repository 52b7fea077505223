# After a failed pass, the retention deleted the files of a held point

State: fixed.

Found by a model reading rule B8, and confirmed by a test, not on real processes. A reader held a point just before the leader deleted it. If the leader then failed before it put the point back,
its next pass saw no such point, and deleted its base and logs. The reader failed.

**Fix.** Each pass also keeps what the holds need, whether or not their points exist. [B8](../docs/internals/protocol/continuous-backup.md) has the argument.

A later pass does not put the point back: a hold can also come from a reader that found no point and was killed, and then the files may be gone. So the running reader finishes, but an interrupted one cannot resume that point.

**Cost.** Such a killed reader can keep the remaining files until its hold expires.

**Tests.** `TestHoldKeepsTheFilesOfAPointThatAFailedPassHasDeleted`, with the mutation `B8.heldFiles`.

The same review found two test helpers that had become less strict. `checkOfflineExport` now takes its expected exit code from a list of fixtures instead of the product's `IsCopiedDirectory`.
`sortLines` accepts an `id_horizon` only in the first line, and with its tag in the last.
