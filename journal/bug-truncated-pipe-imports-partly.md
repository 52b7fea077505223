# An export that ended early was imported as a whole one

State: fixed.

A model found it by reading this journal. On real processes of 0.5.0, the first 400 lines of an export of 1,000 items were imported with exit code 0.

**Cause.** Nothing marked the end of an export.

| Option | Assessment |
|---|---|
| A last line without a key | Programs that load each line as an item would fail. |
| A new member in the first and last line | Earlier releases refuse unknown members, so a cluster that has returned to one could not import. |
| `id_horizon` only in the last line | The error for a file without it advises `--source`, which would then import the part. |
| **Tags in the nanoseconds of `id_horizon`** | Chosen. Only its milliseconds have a meaning, and programs already ignore that member. |

**Fix.** The first line's `id_horizon` ends in 1 ns, and the last line's in 2 ns. An import refuses a file with more first than last lines, whatever `--source` says, so sorted and concatenated exports work.
An export that cannot bound its IDs uses the Unix epoch, which every release takes for no bound. `TestOfflineExportReportsWhatTheDirectoriesLack` required the absence of the member, and now that of any other time.
A stream gets the end of each line only with the next, so a failed one also ends in invalid JSON. The executables of 0.5.0 and 0.4.0 imported a new export, and this release imported theirs.

Plain text from other programs and earlier releases has no such mark, and its end cannot be checked.

**Cost.** A filter must keep the last line too, or remove the tag from the first.

**Tests.** `TestExportThatEndsBetweenTwoLinesIsRefused`, `TestFailedStreamEndsWithinALine`, `TestResumedExportTagsItsLastLineUnlessItsFirstIsUntagged`, and the mutation `import.truncatedExport`.
