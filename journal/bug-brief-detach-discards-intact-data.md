# A volume that was detached for milliseconds counted as corrupt

State: fixed.

- **Found** by a model testing recovery. After a lazy unmount of 20 ms, the node renamed its intact state to `damaged-1`, and rebuilt all replicas.
- **Cause.** Opening a table file by its path returned ENOENT, which counts as corruption. The mount was checked only later, when the volume was back.
- **Fix.** `checkLookup` compares the result of `Open`, `Stat` and a failed `List` with the file that the pinned directory handle leads to. A difference is a disk error, after which the same files are reopened.
- **Cost.** Two system calls per opened file.
- **Test.** `TestBriefDetachmentIsNotReportedAsAMissingFile`.
