# The import of a file that is no export expires undecided IDs

State: fixed.

- **Found by** a model testing [the fix for exports without `id_horizon`](bug-retry-after-import-without-horizon.md), whose cost it is.
- **Symptom.** After the import of one handwritten line, an earlier unknown commit settles as expired, and its session fails until the ID is waived.
- **Why it seemed impossible.** The same line can be the export of a cluster in which that ID has committed. The target sees the same file and requests in both executions.
  One needs "aborted" or a commit; in the other, either answer applies the transaction twice. "Expired" is wrong in neither.
  An `id_horizon` in the past tells them apart, and expires nothing.
- **Fix.** That argument assumed that the operator is not asked. With [`--source=other`](bug-retry-after-import-without-horizon.md#the-operator-states-the-source) an import expires nothing.
- **Cost.** Such a file needs the flag.
- **Test.** `TestImportOfOtherFileExpiresNoID`, whose second half was an expected failure.
