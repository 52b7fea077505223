# `backup --resume` reported an old or damaged backup as complete

State: fixed.

- **Found by** a model testing the backup tools.
- **Symptom.** `backup DIR || backup DIR --resume` exited with 0 on last week's backup. So did a run that found a truncated shard file.
- **Cause.** A resumption adopted `backup.json`, and completion only tested that the shard files exist.
- **Fix.** A complete backup cannot be resumed, also with `--shard-range`, which the same wrapper may use. The run that completes a backup verifies
  the files that it did not write, at the cost of reading them once, and prints the time of the snapshot.
- **Tests.** `TestCompleteBackupCannotBeResumed`, `TestTruncatedShardFileLeavesBackupIncomplete`.
