# Coordinators behind a load balancer

## Problem

A TCP load balancer chooses a coordinator once per connection, and busy connections never ended.

- A restarted coordinator got no call from running clients within 180 s, so a rolling restart left all load on some of them.
- A coordinator without a path to the nodes stayed ready, and its callers failed every commit. A client with one URL has no other to try.

## Design

One mechanism serves both: a connection has a maximum age. It is 60 to 120 s, and 0.5 to 1 s while the coordinator is *isolated*: no node has answered in four polls, one second apart.
A poll that finds no reply sends the query of the cluster time, to three shards. An isolated coordinator also fails its health checks, but still executes calls.

An expired HTTP/1.1 connection gets `Connection: close`. HTTP/2 gets a GOAWAY with the highest stream ID, so requests that cross it are served, and the caller closes the connection.

**That was not enough** behind a balancer of HTTP/2 streams, which passes on no GOAWAY: 623 commits failed in 22 s, as before. So an isolated coordinator also ends each `Execute`
stream after its next result, as at shutdown, and the TypeScript client starts a new stream every 10 s.

| Rejected option, not built | Reason |
|---|---|
| Only the TypeScript client replaces its connections | Generated gRPC clients and earlier releases would stay unbalanced. |
| GOAWAY with the last stream ID, as at shutdown | It refuses the requests that cross it, and not all clients repeat those. |
| A timer sends GOAWAY | On an idle connection that can [crash connect-node](bug-typescript-crash-on-goaway.md). So it follows a frame of a request. |
| Not ready if any shard is unreachable | One down shard would take all coordinators out of service. |

## Limits

- A coordinator that reaches only some nodes stays ready.
- If all nodes are down, no coordinator is ready, and callers get the load balancer's error.
- An `Execute` stream continues after GOAWAY. To rebalance, clients in other languages must replace their streams themselves.

**Tests.** `TestCoordinatorIsReadyWhileAnyShardAnswers` and `TestExpiredConnectionIsAnnouncedAndRefusesNoRequest`. The test of the verbose `/readyz` now also expects the line `cluster: ok`.

## Real processes

HAProxy 2.6, two coordinators and four TypeScript clients, on a busy host. One run each.

| Fault | Balancer | 0.4.0 | Now |
|---|---|---|---|
| One coordinator restarts | TCP | No call in 180 s | A quarter of the calls after 61 s; none fails |
| Its packets to the nodes are dropped for 22 s, at 100 commits/s | TCP | Its clients stay; 649 commits fail | They leave after about 5 s; 18 fail |
| | TCP, without health checks | | 5 s; 1 fails |
| | HTTP/2 | | 8 s; none fails |
| None, with `--max-connection-age 1s` | TCP; HTTP/2 | | None of 2,200 commits fails, in each |

The commits that still fail have an unknown outcome. Their last attempt had probably started before the isolation was detected.
