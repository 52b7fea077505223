# Among many clients, one slow call stops the other calls of its client

State: open. 0.5.0 does not have it.

Found by a model testing the flow control. A cluster of six nodes had 48 other clients with a light load. One client committed 4 MiB every 2 s to two nodes, over links of 2 MB/s.
Of its reads from the other four nodes, with a timeout of 400 ms, 13 to 21% were refused, and the p95 was 225 ms. With the other load from one client, none was refused, and the p95 was 12 ms.
In one run, a read of 20 keys from two nodes with a round trip of 500 ms had the same effect.

**Cause, from reading.** From 24 clients on, `limitBurst` keeps a client's window at twice its use plus four requests. One large Prepare costs nine requests, so one call can overfill it. The window grows only with replies, and no other call starts.
`isFilledByAnother` applies only if a single node has filled it.

**Idea.** Bound the share of one call in that window.

**Test.** `TestReproduction/limits/slow-call-fills-small-client-window` is expected to fail.
