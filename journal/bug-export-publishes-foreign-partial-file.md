# An export published another run's unfinished file

State: fixed.

Found by a model testing backups in 0.5.0. Two runs of `rm -f dump.jsonl*; jubilee export dump.jsonl` overlapped. The first exited with 0, and the file had under half of 30,000 items: 4 of 4 runs. `backup` did the same.

**Cause.** The lock is on a file, but the rename, the removals and the checkpoint used its name.

**Fix.** `PartialFile` compares the name with the locked file before each of those. It compares again after the rename, and undoes that if it has moved another file. A checkpoint is removed only if it names this run's snapshot.
A run whose output is gone releases its snapshot, since overlapping jobs would otherwise use up the pins. A backup verifies the ends of its own files, and reads `backup.json` back.
`linkat` of the descriptor would need no second comparison, but some file systems for backups have no hard links.

**Cost.** Two `stat` calls per file, and one per checkpoint.

**Tests.** `TestExportLeavesTheFilesOfALaterExportAlone`, `TestObjectIsNotPublishedFromAnotherWritersFile` and `TestBackupFailsIfItsOwnFileIsGone`. All three failed before the fix.
