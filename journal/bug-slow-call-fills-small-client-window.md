# Among many clients, one slow call stops the other calls of its client

State: fixed.

0.5.0 does not have it.

Found by a model testing the flow control. A cluster of six nodes had 48 other clients with a light load. One client committed 4 MiB every 2 s to two nodes, over links of 2 MB/s.
Of its reads from the other four nodes, with a timeout of 400 ms, 13 to 21% were refused, and the p95 was 225 ms. With the other load from one client, none was refused, and the p95 was 12 ms.
In one run, a read of 20 keys from two nodes with a round trip of 500 ms had the same effect.

**Cause.** From 24 clients on, `limitBurst` keeps a client's window at twice its use plus four requests. One large Prepare costs nine requests, so one call can overfill it. The window grows only with replies, and no other call starts.
`isFilledByAnother` applies only if a single node has filled it.

**Fix.** A full window that is neither congested nor saturated lets two calls pass whose nodes have little of its cost. If a reply to one shows no load, it has overtaken the requests in the window,
so those are in no common queue, and the limit rises above them. In a general overload the probes are as slow as the rest, and add at most two calls per client at its onset.

A bound on the share of one call was not built: several calls to a paused zone fill the window too. The probes replace `isFilledByAnother`, whose test passes without it.

**Tests.** `TestOneSlowCallDoesNotFillTheWindowOfASmallClient` had a p99 of 128 and 633 ms without the fix, against a limit of 50. `TestReproduction/limits/slow-call-fills-small-client-window` passed 2 of 2 runs, with a p95 of 2 and 4 ms.
`TestOperationThatEndsWorkPassesAFullClientWindow` now starts with the probes used up, and has the same assertions.
