# A transaction ID applied twice across `export` and `import`

State: fixed.

- **Found by** a model comparing the documented limits with the promises.
- **Symptom.** An addition of 100 was exported, imported into a new cluster, and retried there. The counter was 200.
- **Cause.** The new cluster had the effect of the ID, but no status record.
- **Fix.** The first line of an export has `id_horizon`, a time above every ID that is decided in its snapshot. Before its first write, an import raises each shard's importHorizon
  to that time (rule S10). Below it no ID commits any more, and an ID without a decision is reported as expired, never as aborted, because it may have committed in the source.
  Safety needs nothing else: refusing a Begin or aborting an attempt is always safe, and agents still learn the true outcome of each attempt.
- **Rejected.**
  - Raising idHorizon, as a restore does, would delete the outcomes of the target's own transactions.
  - Copying the status records would report a transaction as committed although the import skipped or never reached its items.
  - A separate header line would break every program that expects one item per line.
- **Cost.** Two exports of the same items differ in that member. An ID of the target's own clients that is older than the export, and still undecided at the import, expires.
  If the source had IDs from a fast clock, the import waits until their time, at most 11 minutes. A file without the member is [another case](bug-retry-after-import-without-horizon.md).
- **Tests.** `TestRetryAfterImportDoesNotApplyAgain`, `TestImportWaitsForIDsAheadOfClusterTime`, `TestImportOfOtherFileExpiresNoLaterID`, `TestRaceImportHorizonAbortsPreparedTransaction`.
