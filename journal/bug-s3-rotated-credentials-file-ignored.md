# Credentials of S3 were not reloaded or renewed in time

State: fixed.

Found by a model testing backups of 0.5.0 against a mock of S3. After the credentials file got a new key and the old one expired, a continuous backup stored no point in 30 s, and kept running, in 3 of 3 runs.
An export exited with 1 and `ExpiredToken` when its temporary credentials expired on a host whose clock was 2 s behind the server's, in 3 of 3 runs.

**Cause.** The SDK reads that file once, renews temporary credentials by the local clock, and repeats no request whose credentials were refused.

**Fix.** After such a refusal, `objectstore/s3credentials.go` loads the SDK's configuration again, at most once a second, and the SDK signs the next attempt with the new provider.
Only the credentials change, never the endpoint, and only if the new provider has some, since the file may be partly written.

- Once the server has accepted a request, a refused key or token is repeated until `--timeout`: the file may change after the revocation, and a new key may need time to become valid.
- Before that, and for `AccessDenied`, the request is repeated once. So a wrong key or a missing permission still fails at once.
- The response to HEAD has no error code, so a GET asks for the reason.

An `ExpiryWindow` was rejected. It tolerates only a clock error below the window, and `CredentialsCache` then calls the provider for every request while that returns credentials which end within the window.

In 3 runs of each script, the backup stored 15 points in those 30 s, and the export succeeded.

**Cost.** One more request and one reload for a permanent refusal. A part is sent twice if the server's clock ends the credentials first. A key that is revoked during a run ends it after `--timeout` instead of at once.

**Tests.** `TestRefusedCredentialsAreReloaded` failed without the reload, and without the GET. `TestTemporaryCredentialsAreRenewedBeforeTheirLocalExpiry` did not end without the reload. `TestWrongEndpointKeyOrPermissionFailsEarly` bounds the retries.
`TestReproduction/outside/s3-rotated-credentials-file-ignored` and `TestReproduction/outside/s3-expiring-credentials-fail-export` run on request.
