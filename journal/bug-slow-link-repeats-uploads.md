# A client sent a large commit several times over a slow link

State: fixed.

Found by a model testing the memory bound of uploads. The clients ran in a network namespace behind a token bucket, without loss or contended keys. The host was busy, but the link was full for nearly the whole time.

| Load | Needs | Took | Sent |
|---|---|---|---|
| One commit of 15 MiB at 25 Mbit/s; two runs, and two of 0.5.0 | 5 s | 16.0 s | 47 MiB |
| 60 clients commit 1 MiB each at 100 Mbit/s together; one run | 5 s | 35 s | 412 MiB |
| The same on nodes of 0.5.0 with `GOMEMLIMIT=384MiB` | 5 s | 35 s | 420 MiB |
| The same on such nodes of this release | 5 s | 52 s | 576 MiB |

**Cause.** A request's timeout assumes 25 MB/s. The connection already dropped a copy of a frame that it was still sending, as a trace showed. But the node counted as silent: the router sent the Prepare to another replica,
the probe waited behind the upload, the shard was marked down, and the writer retracted the attempt and uploaded another. 60 clients sent 416 Prepares, 251 of them to other replicas.

**Fix.** A timeout is extended while the connection has a large frame that the node's host has not acknowledged, and once more after that. The kernel must have sent data and received an acknowledgment in the second half of the request's wait,
and within 1 s. So a node that is dead, cut off or not reading is suspected as before, unless it fails during the upload. A request that a later one has overtaken gets no new extension.

| Load, after the fix | Took | Sent |
|---|---|---|
| The single commit; three runs | 5.6 to 5.9 s | 15 MiB |
| The 60 clients; three runs | 4.6 to 6.0 s | 64 to 72 MiB |
| The same on nodes with 384 MiB; one run | 10.7 s | 131 MiB |

**Safety.** Only the time of retransmissions changes.

**Cost.** If a node fails during a slow upload, or [revokes its memory](bug-concurrent-uploads-exceed-memory.md), the copy follows up to two timeouts later. The rule needs Linux on the client, and a direct connection: it does not cover a relay.
It does not cover `import` either, whose router is wrapped. `restore` has [its own timeout](bug-restore-repeats-large-batches.md).
With this fix and the two before it, `bench --workload boards` at 30,000 transactions/s used 12.6 to 13.2 cores, against 12.5 to 14.7, in three alternating runs.

**Tests.** `TestRequestGetsNoCopyUntilOneTimeoutAfterAnUpload`, which fails with the mutations `writer.uploadExtension` and `writer.uploadEnd`, `TestAcknowledgmentAtTheStartOfAWaitExtendsNoTimeout`,
`TestUploadLastsUntilThePeerHasAcknowledgedIt`, and `TestReproduction/changes/slow-link-repeats-uploads`, which needs root.
