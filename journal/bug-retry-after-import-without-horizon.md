# An ID applies twice across the import of an export without `id_horizon`

State: open after an attempt.

- **Found by** a model fixing [the general case](bug-retry-after-import.md).
- **Symptom.** An export of an earlier release, or one without its first line, was imported. A retry within the ID retention applied an exported transaction again.
- **Cause.** Such a file equals a dump of another store, and expired no ID.
- **Fix.** Every export precedes its import, so the import of such a file takes its own start as `id_horizon`. That covers every ID whose time has passed by then.
- **Cost.** Every import now expires the target's older undecided IDs, not only the import of an export. A caller's new ID from a clock that is 1 minute slow is refused for 1 minute.
- **Open.** An exported ID that is still in the future at the import: its clock was fast by more than the time from its commit to the import, which must be under 10 minutes.
  Its retry equals a new commit after the import of another store's dump with the same lines, which must succeed. Only a wait of 11 minutes before every import would
  separate them. That was rejected, because a move from another store has its writes stopped meanwhile.
- **Tests.** `TestRetryAfterImportWithoutIDHorizonDoesNotApplyAgain`. `TestRetryOfFutureIDAfterImportWithoutIDHorizonDoesNotApplyAgain` is expected to fail.
