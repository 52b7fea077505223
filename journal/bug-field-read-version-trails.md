# A read of named fields returns the version from before an acknowledged write

State: open after an attempt.

Found by a model testing the HTTP API. With no fault, a caller set one field and read another on a second coordinator. The read had the previous version, so the next `versionEquals` failed.
The fields were right, and no update was lost.

**Cause.** R1 refreshed only the undecided versions of the selected names. The item's version lacked a write of another name until its Resolve arrived.

**Fixed part.** A Read that returns the version refreshes all undecided versions of the key. More refreshes cannot break R1 to R3, which a read of the whole item already follows.
Conditions, `GetField` and read-write closures return no version, and refresh no more than before. On real processes 1,734 of 2,000 reads were stale before, and 0 of 4,000 after.

**Open part.** The version can still trail in two cases. A condition on such a version fails, and never passes wrongly.

- The status query is late. The fields must be served (G12), and beside a blocked field [no node knows the version](bug-page-blocked-by-other-field.md).
- The key has 50 writes per second, and a read has found several undecided versions within the last second. Almost every read would wait for a status query there.
  Removing the check of `contendedUntil` fixes this case at that cost.

Version 0 cannot stand for "unknown", because a condition on it requires the key to be absent.

**Cost.** A read that finds an undecided version of another name waits for one status query, and once for the query's timeout (100 ms) when a status shard becomes unreachable. The latency was not measured.

**Tests.** `TestFieldReadHasVersionOfAcknowledgedWrite` and `TestFieldReadOfHotKeyHasVersionOfSequentialWrite`.
`TestFieldReadWaitsOnceBesideBlockedField` and `TestFieldReadOfContendedKeySendsNoStatusQuery` have the expected failures.
