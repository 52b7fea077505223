# An ID applies twice across the import of an export without `id_horizon`

State: fixed.

[The operator now states the source](#the-operator-states-the-source). That replaces the three partial fixes below.

- **Found by** a model fixing [the general case](bug-retry-after-import.md).
- **Symptom.** An export of an earlier release, or one without its first line, was imported. A retry within the ID retention applied an exported transaction again.
- **Cause.** Such a file equals a dump of another store, and expired no ID.
- **Fix.** Every export precedes its import, so the import of such a file takes its own start as `id_horizon`. That covers every ID whose time has passed by then.
- **Cost.** Every import now expires the target's older undecided IDs, not only the import of an export. A caller's new ID from a clock that is 1 minute slow is refused for 1 minute.
- **Second fix.** An export consists of pages of ascending keys of one shard, and ends with a newline. If the first 512 keys show that order with 32 bits of evidence, the import
  waits until the file is 10 min 34 s old, which bounds the IDs in it. Other files do not wait. The cost is that wait, for a move from an earlier release by export.
  With an export of 201 items by 1217076 and an ID 20 s ahead, the retry applied again before, and was refused after; the import took 635 s instead of 1 s (one run each).
- **Third fix.** An export writes counters as strings. One line with counters and exactly the bytes of an export now causes that wait too, whatever the file's size and order.
  So no unedited export lets an addition count twice. Counters as numbers, as in the documentation, cause no wait.
  With a one-line export by 1217076 and an ID 20 s ahead, the counter was 2 before and 1 after; the import took 636 s instead of 1 s (one run each).
  The cost: a recent dump of another store in that exact form waits, unless it gets an `id_horizon`. The tests' files of that form are now an hour old.
- **Still open after these,** for an export without counters that does not show the order because it is small, sorted or of one shard. An exported ID that is still in the future at the import: its clock was fast by more than the time from its commit to the import, which must be under 10 minutes.
  Its retry equals a new commit after the import of another store's dump with the same lines, which must succeed. Only a wait of 11 minutes before every import would
  separate them. That was rejected, because a move from another store has its writes stopped meanwhile.

## Why every complete fix delays someone

A second model looked for a fix that neither delays the import of a handwritten file, nor refuses the IDs of live applications.
Let an earlier release commit a put of `a` under an ID that is 5 minutes ahead, and then a put of `b`. The target imports `{"key":"k","value":"b"}`.

1. That line is an export. The retry arrives when the cluster time reaches the time in its ID. It must never commit.
2. The line is handwritten. An application with a correct clock sends a new commit with the same ID and writes, at the same instant. It must commit.

The target gets the same bytes at the same times. So either the import ends after every such ID's time, or the target refuses the live application's ID.

| Partial fix | Why it is not used |
|---|---|
| Wait until the file is 11 minutes old | Every new file waits. |
| Do so only if each line has the bytes that `export` writes | So has `{"key":"a","value":"b"}`. A filtered export need not. |
| Do so if the keys are grouped by shard, even without a final newline | It took the file of `TestImportSkipsExistingItemsThatExceedOneReply`, whose keys are chosen from one shard, for an export. |
| Refuse IDs that are ahead of the cluster time, for 11 minutes | It misses the retry above, and refuses live applications with fast clocks. |
| Expire 11 minutes of IDs if the target is empty | The applications that start after a migration get their own IDs refused. |

## The operator states the source

The guesses also erred in the other direction. `JSON.stringify` of a counter as a string gives the bytes of an export, so a new user's file of two lines waited 10 min 34 s.

Only the operator can tell the two executions apart. So `import` refuses a file without `id_horizon`, before it changes anything, unless it has `--source`.
`other` expires nothing. `old-export` waits 10 min 34 s by the cluster's time, and then expires every ID below that time. The export precedes the import, and
no source accepted an ID further ahead, so all exported IDs are expired before the first item exists. The recognition by key order and by counter lines is deleted.

| Option | Why it is not used |
|---|---|
| `other` as the default | It keeps every command line working, but an export that `grep` has deprived of its first line would apply retries twice, silently, even with correct clocks. |
| An environment variable, as for other flags | A leftover `other` would describe the next file too. |
| No flag for an empty cluster | That is the usual target of an export. |
| Shorten the wait by the file's age | A copy or another host's clock sets the modification time. An operator who knows the age adds `id_horizon`. |

**Cost.** Scripts that import their own files need the flag. The refusal comes after the validation, since any line may have `id_horizon`. A false `other` lets a retry apply twice.

**Resumption.** The progress field `ids_expired` now holds the source.

| Begun by | Field | `--resume` |
|---|---|---|
| 0.3.0 | Absent | Follows the rules of a new import. |
| 0.4.0 | Empty | Needs no flag, since that run has expired the IDs up to its start. `old-export` adds the wait, since it may have guessed wrong. |
| This release | The source | Needs no flag, and waits only if `old-export` is new. 0.4.0 tests only the field's presence, so it can resume too. |

On real processes, each of 0.4.0 and this release completed a killed import of the other without the flag (3,000 items, one run each).
A wait at a resumption cannot protect the items that are already loaded until it ends.

**Tests.** `TestRetryOfFutureIDAfterImportWithoutCountersDoesNotApplyAgain` was an expected failure, and passes. New: `TestImportWithoutIDHorizonRequiresSource`,
`TestResumedImportRequiresSourceOnlyIfItsReleaseExpiredNoID`, `TestResumedImportOfOldExportDoesNotWaitAgain`. The other tests now state their source.
`TestOnlyKeysGroupedByShardHaveShardOrder` and `TestEachExportedLineWithCountersIsRecognized` are removed with their code.
`TestImportOfRecognizedExportWithoutIDHorizonWaitsForFutureIDs` is replaced by `TestRetryOfFutureIDAfterImportWithoutIDHorizonDoesNotApplyAgain`, whose ID is now also 9 minutes ahead.
