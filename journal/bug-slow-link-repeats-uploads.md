# A client sends a large commit several times over a slow link

State: open.

Found by a model testing the memory bound of uploads. The clients ran in a network namespace behind a token bucket, without loss or contended keys. The host was busy, but the link was full for nearly the whole time.

| Load | Needs | Took | Sent |
|---|---|---|---|
| One commit of 15 MiB at 25 Mbit/s; two runs, and two of 0.5.0 | 5 s | 16.0 s | 47 MiB |
| 60 clients commit 1 MiB each at 100 Mbit/s together; one run | 5 s | 35 s | 412 MiB |
| The same on nodes of 0.5.0 with `GOMEMLIMIT=384MiB` | 5 s | 35 s | 420 MiB |
| The same on such nodes of this release | 5 s | 52 s | 576 MiB |

**Cause, from the code.** A request's timeout assumes 25 MB/s, so the writer retransmits a Prepare while its connection is still sending the first copy.
A small node also [revokes the memory of slow uploads](bug-concurrent-uploads-exceed-memory.md). The rest of such a frame still occupies the link, which slows the others further.

**Possible fix, not tried.** Send no copy while the connection has not finished the previous one.

**Test.** `TestReproduction/changes/slow-link-repeats-uploads`, which needs root.
