# A read of named fields returns the version from before an acknowledged write

State: fixed.

Found by a model testing the HTTP API. With no fault, a caller set one field and read another on a second coordinator. The read had the previous version, so the next `versionEquals` failed.
The fields were right, and no update was lost.

**Cause.** R1 refreshed only the undecided versions of the selected names. The item's version lacked a write of another name until its Resolve arrived.

**Fix.** A Read or ReadAt that returns the version refreshes all undecided versions of the key, also on a hot key. Conditions, `GetField` and read-write closures see no version, and set `ignores_version`.
On real processes 480 of 600 reads of one caller were stale before, and 485 of 3,600 reads of six callers on one key. None was after.

**Safety.** The refresh of the selected names is unchanged, and the further one can only raise minSnapshotTs. If it skips a version, it does not count as a refresh of the whole key (R4).

**Cost.** Beside an undecided write of another field, the read takes a status query, as a read of the whole item does. So on a hot key it waits for the commit CASes in flight.
In `BenchmarkBoardsModel` with the workload changed to `hot-list` (60 shards, 5,000 commits per second), read p50 / p99 rose from 10 / 31 ms to 34 / 71 ms, and commit p99 from 76 to 84 ms. `boards` gave identical figures.
In three pairs of runs of `hot-list --ids random` on an overloaded machine, storage CPU per transaction rose by 3 to 30%, and reads in one round fell from 94% to 64%.

## Why the first fix was reverted

With 22598a5, seed 2083 of the profile `real-time` reported a stale read. The oracle was wrong. The read was the lookup of a condition on existence, which names no field, and the omitted write set one field of an item that existed
before and after it. Only pages had carried `ignores_version`, so `getNames` took the lookup for a last page, which depends on every name. For the same request without the flag, it had always required only the existence.
The oracle now treats the flag as a page only in a RANGE selection, so it checks the lookup as it did before. It is also stricter: a reply without the flag must have the exact version, unless it marks that as unknown.

Mutation `R1.wholeUndecided` survived because the new refresh hid it. Its test now reads with and without `ignores_version`.

## Blocked writes and closures

That fix left an old version in two cases: beside a write whose status shard did not answer, and in a read-only closure during which another field was written.

**No exact answer exists in the first.** In one execution the status shard commits and acknowledges the write, and is cut off with the writer before a Resolve arrives. In another, both are cut off before the commit.
The key's shard has the same messages in both, and the versions differ. Failing the read would break the promise that other fields are served (G12). A repeated Resolve or a longer wait only makes the case rarer.

**Fix.** The version is now exact or marked as unknown. The agent marks it if a skipped write may commit above it. The client turns the mark into a random value above every timestamp.
A program that ignores `Version.IsUnknown` thus sees a changed item and a failed condition. A constant would let two different states compare as equal, and 0 means an absent key.

A read-only closure restarts if a later round does not confirm a version that it has seen. Its next runs get that key's version as unknown, since restarting for every write would starve it on a hot list.
After four such restarts that applies to all keys. They start no barrier (R7) and no round of all shards (V3).

**Safety.** The refresh of the selected names is unchanged. An unmarked reply has refreshed every write that could raise its version, as a read of the whole item has.
The reader keeps a mark across a ReadAt: that is exact at its timestamp, but the skipped write may be acknowledged and above it.

**Result.** On real processes, 1,025 of 1,025 closures saw a write in one key and not in the version of another. None of 865 did afterwards.
With 15% of messages delayed by up to 600 ms, 5 of 189 reads after a write had a stale version. Afterwards none of 202 had, and 6 had an unknown one.
Without a fault, none of 1,629 reads after a write had an unknown version, nor did any of 137 with syncs of 120 ms.

**Cost.** A condition on an unknown version fails even if the skipped write aborts. A closure that reads named fields with `GetItems` can run up to four more times. `KeyState` has a new field.

**Tests.** `fieldversion_test.go` of the library and of the simulation, whose oracle now also checks the version that a client returns.
The mutations are `R1.otherNames`, `R1.otherNamesAtSnapshot`, `R1.lateVersionCoversKey`, `R1.unknownVersion`, `R4.unknownVersion` and `R5.versionConflict`.
`TestFieldReadWaitsOnceBesideBlockedField` required the version that no reachable node knows, as an expected failure. It now requires the mark.
