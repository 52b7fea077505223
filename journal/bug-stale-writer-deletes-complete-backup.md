# A slow backup process deleted a complete backup

State: fixed.

Found by a model testing backups in 0.5.0. A second process completed a backup with `--resume` while the first was paused or only slower. The first then deleted all 15 shard files, and left `backup.json`: 9 of 9 runs on S3.
With a directory, it did the same to a later backup at that path.

**Cause.** The second process releases each shard that it has copied. A whole run took that for a lost snapshot, and deleted every shard's file by name before it began again.

| Option | Assessment |
|---|---|
| Delete nothing if `backup.json` exists | The other process may create it a moment later. It can have read its last page before the snapshot was lost. |
| Let the process that gives up create `backup.json` as a lock | A crash leaves a directory that looks complete. |
| Never begin again | It breaks a documented behavior. |
| **A marker of the resumption** | Chosen. |

**Fix.** Every run accepts a shard that another has copied. `--resume` creates `incomplete.resumed` and then reads the manifest. A run that gives up deletes its manifest and then looks for that marker and for `backup.json`.
So at most one of them continues. It deletes a file only after that file's checksums have shown it to be of its snapshot. A run stores a file only while the location has its own manifest.

Neither POSIX nor every S3 server can delete conditionally. So a process that is suspended between the check of a file and its deletion, while an operator replaces the whole backup, can still delete that one file for each request in progress.

**Cost.** By the code, about seven small requests more per shard. A backup that any process has resumed no longer begins again by itself.

**Tests.** `TestSlowBackupKeepsTheFilesOfItsResumption`, `TestSlowBackupLeavesALaterBackupInItsDirectoryAlone` and `TestBackupThatAnotherRunHasJoinedIsNotDiscarded`. All three failed before the fix.
