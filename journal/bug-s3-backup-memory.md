# A backup to S3 took six times the documented memory

State: fixed.

Found by a model testing backups of 0.5.0 against a mock of S3. With default flags, a backup of 32 shards of 19 MB took 1,261 to 1,530 MB in three runs. To a directory it took 211 MB.

**Cause.** The SDK's uploader holds up to three parts of 8 MiB for each shard in progress, and the default concurrency is 64.

**Fix.** The shard files of a run share a budget (`backup/uploadbudget.go`), which admits one file of 8 MiB or more per 12 of `--concurrency`, and at least two.
A file reserves its share before its first page, by the size of the largest file so far, so small shards keep the full concurrency. Until one file is complete, each counts as large.
The logs and marks of a continuous backup are outside the budget. A process writes one of each at a time, and a base must not delay them.

Measured with that data on four shared cores, against the mock on loopback:

| Variant | Peak, MB | Seconds |
|---|---|---|
| Before | 1,229; 1,297 | 3.9; 5.3 |
| 6 uploads, admitted after their first 512 KiB | 604 | 3.6 |
| 8 uploads, admitted before their first page | 492 | 2.8 |
| 6 uploads, the same | 394; 397 | 2.8; 2.8 |
| 5 uploads, the same (the default) | 349 to 362 in 3 runs | 2.8 to 3.4 |
| To a directory | 196; 205 | 2.2; 2.6 |

**What failed.** Admission by the bytes written needs no estimate, but every waiting shard then holds a page of 2 MiB and its encoding.

**Cost.** Five large shards are copied at once instead of 64. Where one connection or one shard's scan limits the rate, a backup is slower until `--concurrency` is raised. That was not measured.
The estimate fails if the first shards are much smaller than many of the next, which then start together.

**Tests.** `TestShardFilesWaitForTheUploadBudget` failed without the budget, and `TestUploadBudgetFollowsTheFileSize` without the estimate. `TestReproduction/outside/s3-backup-memory` runs on request.
