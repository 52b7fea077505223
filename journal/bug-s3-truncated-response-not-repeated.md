# A request to S3 was not repeated if its connection closed within the response

State: fixed.

Found by a model that reviewed the [retries](bug-s3-throttling-fails-export.md). A mock of S3 closed the connection within 30% of the response bodies.
`backup`, `verify-backup`, `export` and `restore` exited with 1 at the first truncated listing or error document, in 2 of 2 runs, and in 1 of 1 with 0.5.0. No result was wrong.

**Cause.** The SDK repeats a request after a reset, but takes `io.ErrUnexpectedEOF` for a permanent error. Only the content of an object was requested again.

**Fix.** `objectstore/s3retry.go` repeats the request after that error. This is as safe as after a lost response. Every command then succeeded in 2 of 2 runs.

**Cost.** A server that always sends a truncated document is reported after `--timeout`.

**Test.** `TestTruncatedResponseIsRepeated` failed without the fix.
