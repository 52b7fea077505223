# Coordinators behind a load balancer

## Problem

A TCP load balancer chooses a coordinator once per connection, and busy connections never ended.

- A restarted coordinator got no call from running clients within 180 s, so a rolling restart left all load on some of them.
- A coordinator without a path to the nodes stayed ready, and its callers failed every commit. A client with one URL has no other to try.

## Design

One mechanism serves both: a connection has a maximum age. It is 60 to 120 s, and 0.5 to 1 s while the coordinator is *isolated*: no node has answered in four polls, one second apart.
A poll that finds no reply sends the query of the cluster time, to three shards. An isolated coordinator also fails its health checks, but still executes calls.

An expired HTTP/1.1 connection gets `Connection: close`. HTTP/2 gets a GOAWAY with the highest stream ID, so requests that cross it are served, and the caller closes the connection.

| Rejected option, not built | Reason |
|---|---|
| Only the TypeScript client replaces its connections | Generated gRPC clients and earlier releases would stay unbalanced. |
| GOAWAY with the last stream ID, as at shutdown | It refuses the requests that cross it, and not all clients repeat those. |
| A timer sends GOAWAY | On an idle connection that can [crash connect-node](bug-typescript-crash-on-goaway.md). So it follows a frame of a request. |
| Not ready if any shard is unreachable | One down shard would take all coordinators out of service. |

## Limits

- A coordinator that reaches only some nodes stays ready.
- If all nodes are down, no coordinator is ready, and callers get the load balancer's error.
- An `Execute` stream continues after GOAWAY. The TypeScript client moves its new calls; other clients must reopen their streams themselves.

**Tests.** `TestCoordinatorIsReadyWhileAnyShardAnswers` and `TestExpiredConnectionIsAnnouncedAndRefusesNoRequest`. The test of the verbose `/readyz` now also expects the line `cluster: ok`.

## Real processes

