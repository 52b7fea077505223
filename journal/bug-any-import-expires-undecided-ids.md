# The import of a file that is no export expires undecided IDs

State: impossible.

- **Found by** a model testing [the fix for exports without `id_horizon`](bug-retry-after-import-without-horizon.md), whose cost it is.
- **Symptom.** After the import of one handwritten line, an earlier unknown commit settles as expired, and its session fails until the ID is waived.
- **Why it stays.** The same line can be the export of a cluster in which that ID has committed. The target sees the same file and requests in both executions.
  One needs "aborted" or a commit; in the other, either answer applies the transaction twice. "Expired" is wrong in neither.
  An `id_horizon` in the past tells them apart, and expires nothing.
- **Test.** `TestImportOfOtherFileExpiresNoID`, whose second half is expected to fail.
