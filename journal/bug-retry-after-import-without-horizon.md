# An ID applies twice across the import of an export without `id_horizon`

State: open after an attempt.

- **Found by** a model fixing [the general case](bug-retry-after-import.md).
- **Symptom.** An export of an earlier release, or one without its first line, is imported. A retry within the ID retention applies an exported transaction again.
- **Cause.** The file equals a dump of another store, and the retry equals the first submission of an ID from a slow clock, which must commit.
- **Attempt.** The fix of the general case needs the member. Expiring IDs at every import was considered and not built: it would refuse valid IDs beside live traffic, and miss those from fast clocks.
  Import such a file only after the ID retention plus 10 minutes, or export again.
- **Test.** `TestRetryAfterImportWithoutIDHorizonDoesNotApplyAgain`, an expected failure.
