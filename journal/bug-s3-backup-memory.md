# A backup to S3 takes six times the documented memory

State: open.

Found by a model testing backups against a mock of S3. With default flags, a backup of 32 shards of 19 MB took 1,261 to 1,530 MB in three runs. To a directory it took 211 MB.

**Suspected cause.** Each shard in progress holds up to three parts of 8 MiB (`objectstore/s3.go`), and the default concurrency is 64.

No fix has been tried yet. Idea: one budget for all uploads.

**Test.** `TestReproduction/outside/s3-backup-memory` is expected to fail.
The figures above are of 0.5.0. The script showed the fault on 0.5.1 too.
