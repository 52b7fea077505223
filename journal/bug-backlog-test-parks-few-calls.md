# The test of a backlog's resumption had lost its backlog

State: fixed.

Found by a model repeating the tests of `writerhost`. `TestBacklogDoesNotResumeBeforeReportsIncludeIt` failed in 15 of about 1,000 runs.

**Cause.** The test starts 400 commits of a new client in an outage of 8 s, and requires that all resume through the window for resumed calls.
In 0.5.0 a new client's window held them all. It now starts at four requests, so four traced runs had parked only 27 to 42 commits, some in the last 0.25 s, on shards that the client had not used before.
Those shards had been down for under 1 s as far as the client knew. If such a commit resumed before any old one, it passed the window after a random time, as the calls of a failover are meant to.

**Fix.** The test gives its client the initial window of 0.5.0. Its assertions, load and timing are unchanged, and it also requires that all 400 commits still wait. It then passed 1,500 of 1,500 runs, with 1, 4 and 32 CPUs.

| Mutation of `parking.go` | Detected by the old test, in 50 runs | By the new one |
|---|---|---|
| The window starts at 1,024 | 16 | 40 |
| It grows twice as fast | 1 | 30 |
| The backlog of a long outage passes it after the random time | 1 | 6 |

**Not changed.** A client learns that an outage was long only when an old call may resume, so a few young calls can still pass the window just before that.
The silence of a shard cannot replace that rule: for a client that seldom uses the shard, each failover would count as a long outage.
