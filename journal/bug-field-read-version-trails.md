# A read of named fields returns the version from before an acknowledged write

State: open after an attempt.

Found by a model testing the HTTP API. With no fault, a caller set one field and read another on a second coordinator. The read had the previous version, so the next `versionEquals` failed.
The fields were right, and no update was lost.

**Cause.** R1 refreshed only the undecided versions of the selected names. The item's version lacked a write of another name until its Resolve arrived.

**Attempt.** In 22598a5, a Read that returns the version refreshed all undecided versions of the key, except on a contended key or with a late status query.
On real processes 1,734 of 2,000 reads were stale before, and 0 of 4,000 after. It was reverted, because seed 2083 of the profile `real-time` then reported a stale read of a selection
without names, with `ignores_version`. Whether the change or the oracle was wrong is unknown. The test of mutation `R1.wholeUndecided` also stopped detecting it.
The change missed a read's second round too: 17 of 15,305 reads of two keys had an old version.

Beside a blocked field [no node knows the version](bug-page-blocked-by-other-field.md), and the fields must be served (G12).
Version 0 cannot stand for "unknown", because a condition on it requires the key to be absent.

**Test.** `TestFieldReadHasVersionOfAcknowledgedWrite` is expected to fail.
