# One timeout of 2 minutes fitted neither large nor small requests to S3

State: fixed.

Found by models testing backups of 0.5.0 against a mock of S3. On an uplink of 6 Mbit/s, all 15 parts of a backup were aborted after 120 s while they progressed, in 3 of 3 runs. One run continued for 20 minutes, sent 861 MiB, and stored no file.
When one PUT of a mark got no response, the latest restore point became 141 s old, and those 120 s never got a point, in 4 of 4 runs.

**Cause.** The SDK's read timeout (`deadlineConn`) is renewed only by reads of the socket, so it includes the time for sending a request. It has one value for all requests, and the SDK has no timeout for writes.

**Fix.** `objectstore/s3http.go` wraps the SDK's HTTP client, and ends an attempt only after a time without progress. Each read of the request body is progress.

- The timeout is 5 s, plus 1 s per 32 KiB of the request for the buffers on its path, and at most 2 minutes. The 5 s double with each stall of the request, so a slow server still gets its time.
- On Linux, `TCP_NOTSENT_LOWAT` keeps the socket from accepting 4 MiB at once, which would hide the progress of their transmission.
- One read of a response body has at least 30 s. No timer runs while its consumer pauses.
- `CompleteMultipartUpload` and `DeleteObject` keep 2 minutes. The first can be slow, and the delayed first attempt of a deletion could remove a later object.
- A stall replaces the pool of connections, whose idle ones may be dead too. The client uses only HTTP/1.1, since a retry over HTTP/2 would use the stalled connection.

An earlier retry cannot mix content. Every write is conditional, and an upload recognizes its own object by its metadata. A shard file that arrives late in another backup's directory fails that backup's checksums.

| Case | Result |
|---|---|
| 6 Mbit/s | No repeated part in 3 of 3 runs. A fourth ran to its end: 130 MiB in 183 s, exit code 0. |
| 0.8 Mbit/s | No repeated part, and 5 files after 561 s, where the one run was stopped. |
| A mark without a response | A highest age of 26 to 27 s, in 3 runs. |

**What failed.** The tests first used gRPC's `bufconn`, with which one failed in 1 of 60 runs. Its `SetReadDeadline` cannot stop a timer that has fired, and the HTTP server relies on that. With `net.Pipe` it passed 3,000 runs.

**Cost.** A server that needs over 5 s for a small request gets it more than once. A stalled part still waits 2 minutes.

**Tests.** Each failed with its clause removed: `TestUploadWithProgressHasNoTimeout`, `TestStalledRequestIsRepeatedOnNewConnection`, `TestSlowServerIsWaitedFor`, `TestStalledDownloadContinuesAndPausedReaderDoesNotStall` and `TestBucketUsesHTTP1WithCustomAuthority`. No test covers the socket option alone.
`TestReproduction/outside/s3-slow-uplink-never-completes` and `TestReproduction/public/stalled-s3-request-stops-restore-points` run on request.
