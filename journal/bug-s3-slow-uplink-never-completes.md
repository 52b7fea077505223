# One timeout of 2 minutes fits neither large nor small requests to S3

State: open.

Found by models testing backups against a mock of S3. On an uplink of 6 Mbit/s, all 15 parts of a backup were aborted after 120 s while they progressed, in 3 of 3 runs. One run continued for 20 minutes, sent 861 MiB, and stored no file. `--concurrency=2` completes files.
When one PUT of a mark got no response, the latest restore point became 141 s old, and those 120 s never got a point, in 4 of 4 runs.

**Suspected cause.** Every request has the same timeout (`objectstore/s3.go`), which writes do not renew, and the parts of up to 64 shards share the link. The publisher makes no mark while it waits.

No fix has been tried yet. Idea: renew the deadline on each write, and give small requests a few seconds per attempt.

**Tests.** `TestReproduction/outside/s3-slow-uplink-never-completes` and `TestReproduction/public/stalled-s3-request-stops-restore-points` are expected to fail.
The figures above are of 0.5.0. Each script showed the fault on 0.5.1 too.
