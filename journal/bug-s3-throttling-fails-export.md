# An export to S3 gave up early

State: fixed.

Found by models testing backups of 0.5.0 against a mock of S3. During 30 s of `503 SlowDown`, an export exited with 1 after 10 refusals in 7 to 10 s, although `--timeout` is 2 minutes, in 3 of 3 runs.
It also exited with 1 when its snapshot was dropped, in 4 of 4 runs. An export to a file then begins again.

**Cause.** The SDK's retry loop, which backups and restores use too, counts attempts instead of time. The export to S3 did not call `repeatAfterLoss`.

**Fix.** That loop now has no limit. A middleware around each attempt (`objectstore/s3retry.go`) ends it once there were 10 attempts and `--timeout` has elapsed since the first failure, and logs a warning after 10 s.
Until the server has answered once, 10 attempts suffice, so a wrong endpoint fails as early as before. `verify-backup` has no such flag, and uses 2 minutes.

After a lost snapshot, the export aborts its upload and starts another, with a new upload ID and a new position. So no part of the old snapshot can enter the object.

Both scripts passed 3 of 3 runs.

**Cost.** A command reports a lasting outage later. After a failed upload it also asks whether its object exists, which can take `--timeout` again.

**Tests.** `TestThrottlingAndOutageAreRetriedUntilTimeout`, `TestWrongEndpointKeyOrPermissionFailsEarly` and, against SeaweedFS, `TestExportToS3RestartsWithoutPartsOfTheLostSnapshot`. Each failed with its clause removed.
`TestReproduction/outside/s3-throttling-fails-export` and `TestReproduction/backups/s3-export-does-not-restart` run on request.
