# Credentials of S3 are not reloaded or renewed in time

State: open.

Found by a model testing backups against a mock of S3. After the credentials file got a new key and the old one expired, a continuous backup stored no point in 30 s, and kept running, in 3 of 3 runs.
An export exited with 1 and `ExpiredToken` when its temporary credentials expired on a host whose clock was 2 s behind the server's, in 3 of 3 runs.

**Suspected cause.** The SDK reads that file once, and `objectstore/s3.go` sets no `ExpiryWindow`, whose default is 0.

No fix has been tried yet. Idea: load the configuration again after an authentication error, and renew credentials minutes early.

**Tests.** `TestReproduction/outside/s3-rotated-credentials-file-ignored` and `TestReproduction/outside/s3-expiring-credentials-fail-export` are expected to fail.
The figures above are of 0.5.0. Each script showed the fault on 0.5.1 too.
