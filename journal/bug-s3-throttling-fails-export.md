# An export to S3 gives up early

State: open.

Found by models testing backups against a mock of S3. During 30 s of `503 SlowDown`, an export exited with 1 after 10 refusals in 7 to 10 s, although `--timeout` is 2 minutes, in 3 of 3 runs.
It also exited with 1 when its snapshot was dropped, in 4 of 4 runs. An export to a file then begins again.

**Suspected cause.** The retryer of `objectstore/s3.go`, which backups and restores use too, counts attempts instead of time. The export to S3 does not call `repeatAfterLoss` (`backup/export.go`).

No fix has been tried yet. Idea: retry until `--timeout`, and repeat the upload after a lost snapshot.

**Tests.** `TestReproduction/outside/s3-throttling-fails-export` and `TestReproduction/backups/s3-export-does-not-restart` are expected to fail.
The figures above are of 0.5.0. Each script showed the fault on 0.5.1 too.
