# A read of named fields returns the version from before an acknowledged write

State: open after an attempt.

It is fixed except beside a status shard that does not answer, and in a read-only closure.

Found by a model testing the HTTP API. With no fault, a caller set one field and read another on a second coordinator. The read had the previous version, so the next `versionEquals` failed.
The fields were right, and no update was lost.

**Cause.** R1 refreshed only the undecided versions of the selected names. The item's version lacked a write of another name until its Resolve arrived.

**Fix.** A Read or ReadAt that returns the version refreshes all undecided versions of the key, also on a hot key. Conditions, `GetField` and read-write closures see no version, and set `ignores_version`.
On real processes 480 of 600 reads of one caller were stale before, and 485 of 3,600 reads of six callers on one key. None was after.

**Safety.** The refresh of the selected names is unchanged, and the further one can only raise minSnapshotTs. If it skips a version, it does not count as a refresh of the whole key (R4).

**Cost.** Beside an undecided write of another field, the read takes a status query, as a read of the whole item does. So on a hot key it waits for the commit CASes in flight.
In `BenchmarkBoardsModel` with the workload changed to `hot-list` (60 shards, 5,000 commits per second), read p50 / p99 rose from 10 / 31 ms to 34 / 71 ms, and commit p99 from 76 to 84 ms. `boards` gave identical figures.
In three pairs of runs of `hot-list --ids random` on an overloaded machine, storage CPU per transaction rose by 3 to 30%, and reads in one round fell from 94% to 64%.
When a status shard is cut off, such reads wait until the first retransmission of the query, which is 100 ms on a fast network. [A slow one delays them more](bug-field-read-waits-for-slow-status-shard.md).

## Why the first fix was reverted

With 22598a5, seed 2083 of the profile `real-time` reported a stale read. The oracle was wrong. The read was the lookup of a condition on existence, which names no field, and the omitted write set one field of an item that existed
before and after it. Only pages had carried `ignores_version`, so `getNames` took the lookup for a last page, which depends on every name. For the same request without the flag, it had always required only the existence.
The oracle now treats the flag as a page only in a RANGE selection, so it checks the lookup as it did before. It is also stricter: a reply without the flag must have the exact version, unless its agent has retransmitted a status query.

Mutation `R1.wholeUndecided` survived because the new refresh hid it. Its test now reads with and without `ignores_version`.

## Remaining part

Beside a blocked field [no node knows the version](bug-page-blocked-by-other-field.md), and the fields must be served. A slow status shard cannot be told from one that is cut off.
Version 0 cannot stand for "unknown", because a condition on it requires the key to be absent.

A read-only closure does not restart for a write of other names, so a version that it has already read can lack a write that commits during the closure.

A model that reviewed this accepted that no node knows the version, but not that a wrong one must be returned. Not tried:

- A reply that marks its version as uncertain. That needs a new member in each client.
- A longer wait after one lost message, or after IN_PROGRESS.
- A repeated Resolve from a reading client that made the write.
- A restart of the closure when the version changes, as for a page.

**Tests.** `fieldversion_test.go` of the simulation, and the mutations `R1.otherNames`, `R1.otherNamesAtSnapshot` and `R1.lateVersionCoversKey`. `TestFieldReadWaitsOnceBesideBlockedField` is expected to fail.
