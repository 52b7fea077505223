# The offline export took old copies for complete

State: fixed for copied files; impossible for images of disks.

A model found it by reading this journal. On real processes of 0.5.0, the export of `cp -a` copies from before a removal had the member, and exited with 0, which promises every committed write.

**Cause.** Any intact voter of every quorum confirmed a shard, also from a copy.

**Fix.** The export recognizes copied files by `birth-time`, as a node does. If a shard that it uses is confirmed only with such copies, it still writes the file, names them as `copied`, and exits with 3.

**Cost.** A current copy gets that exit code too, because it has the same bytes as an old one. The fixtures are copies, so `checkOfflineExport` now requires that this is their only report.

**What remains.** An image of a disk keeps the birth times. Let all nodes stop at some instant, and either be abandoned then, or be imaged, restarted, and abandoned later. The export's input is identical in both cases,
and it opens no connection. So it could report the second only by never succeeding. The same holds for a file system without birth times.

**Test.** `TestOfflineExportOfOldCopiesIsNotReportedComplete`, whose last assertion is the expected failure.
