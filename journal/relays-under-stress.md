# Relays under stress

## Problem

[On 400 machines with 1,008 clients](400-nodes-with-1000-clients.md), an overload made the network layer add work of its own:

- The nodes of the hottest keys kept relaying for about 100 clients each.
- All clients ended up connected to all nodes.
- Received frames per node rose from 11,200 to 42,900 per second, while requests only tripled.

## Causes

A build with counters, not kept, ran 21 nodes and 500 clients on four cores, with `relay_min_nodes: 1` and cells of 7. `boards` at 5,000/s is far above that machine's peak, and starves the clients too.

| Cause | Evidence | Change |
|---|---|---|
| **Pings multiplied.** A client pinged each silent node directly five times per second for 30 s. Each search through two peers also started the pings of those. | Up to 26,000 pings per second, each due at once, beside 400 requests. | Pings take the path and the tick of the requests. To another cell, a round sends none unless a request has needed the node since the last. |
| **A queue counted as a broken path.** After 1 s without a reply, a client dialled the destination. | Up to 856 such dials per second. | The ping through the relay tells the two apart. The bypass is deleted. |
| **A slow destination counted against its relay,** since a small client has few other replies. | 238 changes of relay per second. | The relay gets a ping after half of its timeout. New standbys have a rate limit. |
| **A dead node made every client dial its Raft peers.** The search waits for a failover, but a small client first uses a shard seconds later, and that counted as need. For a zone that is every surviving node. | From the code. | Need means that a replica still names the node, or that none is reachable. Such searches have a rate limit. |
| **A returning node got a handshake from every client at once,** from their direct pings. | From the code. | A refusal by the relay replaces the failed dial as evidence. |
| **A hot node's clients left only at their reviews,** every 20 s, and only until its service period equalled that of the others. | From the code. | See below. |

## Which node stops relaying

| Signal | Verdict |
|---|---|
| A threshold on queueing or utilization | Not built. In a general overload every node passes it, and all clients would search. |
| Each client's own count of requests per member | Not built. A small client sends a cell too few. |
| The node's own requests or the period of its loop, against the median of those that forward to it | **Failed,** see below. |
| Only the requests, against the upper quartile, in three successive samples | Chosen. The rate uses a byte of the envelope that 0.4.0 leaves zero and ignores. It does not depend on the relay duty. |

The node sets the existing flag for a slow node, which origins of 0.4.0 obey too. They change to their standbys, which needs no handshake.

**The first version (ac03f6da) made the overload worse.** On 42 two-core VMs, 1,005 new clients with the hottest keys at their full rates failed 67% of their calls, against 40% before. I had made four mistakes:

- When the load started, a node compared its new rate with its peers' reports from before. Over half of all nodes set the flag in the second second.
- The period depends on the relay duty and on handshakes. The nodes that took over the clients set the flag in turn, and 37 to 69% had it throughout.
- I had made a slow node worse than any other, however overloaded. Its finite penalty is what bounds the concentration, and is back.
- A client whose relay and standby were both slow dialled further members at once. A node had up to 438 handshakes per second, and finally 900 connections instead of 335.

Now a client of crowded relays still draws a new standby only every 20 s, but compares it with its relay every 2 s, which needs no dial.

With the corrected rule (de4e22f1) and cells of 7, the flag was set on 3 to 5 of the 42 nodes, and a node had about one handshake per second. A flagged node with a hot key wrote 1,900 to 3,000 packets per second, against 5,300 for the mean node.
During the power loss of a zone, the mean node had at most 7 handshakes per second. Those builds also had [the changes to hot keys](latency-makes-work.md), which are what ended the collapse.
After an overload, the store's own flag for slow nodes raises the share to a quarter or more, since it lasts for up to minutes.

## Saturated nodes

With `commits` at the full rate, the median VM was saturated at 1.30 busy cores, of which the process had about half. In `boards`, the loops were 32 to 97% busy, and the busiest relayed as much as the others: a paced loop's period hardly shows its utilization.

- A relay whose utilization exceeds the median of its cell reports up to eight times its service period.
- The [write period](packet-pacing.md) grows from 10 to 25 ms while the utilization grows from 75 to 95%.

42 VMs, which lost a median of 0.2 cores to their hosts, with 1,005 new clients at 31,500/s and the hottest keys at their full rates. The rows are single unchecked runs, in this order.

| Build | `boards`, 8 s: failed | `commits`, 22 s: done per second; failed | Its seconds 2 to 8: mean queueing of the nodes, ms; writes per second |
|---|---|---|---|
| f03b7e3e | 0.023% | 13,667; 50% | 101; 4,150 |
| Both changes, on 9835a0a7 | 0.002% | 16,707; 41% | 44; 4,130 |
| f03b7e3e | 21% | 13,317; 53% | 64; 4,570 |

**The evidence is weak.** The two runs of one build differ as much as the builds, the bases differ, and I had calculated a fifth fewer writes. I kept both changes because no figure was worse.
The first change alone, on other VMs, had `commits` at 461/2,673 ms against 501/2,845, and the same spread of utilization. Its `boards` run failed 0.15% after a stall, against none.

## Handshakes

| Event | Before | Change |
|---|---|---|
| 1,000 clients start | The first requests wait for 39,000 handshakes, and as many follow for the standbys. | A client dials them from its creation on, one per 25 ms. |
| A node is added or removed | Every client drew new relays for all cells. | New cells use the members that are connected. |
| A zone restarts during an upgrade | A node of 0.4.0 answers no relayed leader query, so every client dialled every new leader within a second or two, and dropped its replies meanwhile. | Until the finalization, a client dials each node once in 15 s. |

These are from the code, and were not timed.

**`upgrade finalize` closed every idle connection.** A node announces its new state on each connection. That frame counted as a message that needs an answer, but the receiver consumed it without one.
So 3 s later, the node closed all connections that had carried nothing else, also those to other nodes. With 12 local nodes and 200 clients at 700/s, that stopped most calls for 2 s. The frame no longer counts.
The same run then had no stall, and neither had an upgrade of 42 VMs with 1,005 clients.

## The wait of replies

A round from a small client waited about 15 ms for its tick, and 17 ms in the relay. Earlier comparisons had counted only writes. But TCP sends an acknowledgment of its own after 40 ms without data,
so a reply that waits can cost a packet too.

A model, not kept, ran 60 loopback connections per variant for 8 s, and read their segment counts from the kernel. Each had the traffic of one client and one cell among 400 nodes: 48 frames/s at random, of which 34 get a reply after about 20 ms.
Cells are segments per second and connection, as data + acknowledgments.

| Tick; wait of a reply, ms | To the relay | To the client | Sum | Mean of both waits, ms |
|---|---|---|---|---|
| 30; 20, as before | 25 + 4 | 20 + 7 | 56 | 32 |
| 30; 10 | 25 + 4 | 24 + 5 | 58 | 24 |
| 30; 5 | 25 + 4 | 28 + 5 | 61 | 20 |
| 30; 0 | 25 + 6 | 33 + 4 | 69 | 15 |
| 30; until the last reply to the same packet, at most 20 | 25 + 4 | 23 + 6 | 58 | 19 |
| 15; 5 | 34 + 4 | 28 + 5 | 71 | 13 |
| 1; 0 | 47 + 6 | 34 + 10 | 96 | 1 |

A reply now waits at most 7 ms, which saves about 10 ms per round for 7% more segments on these links. Waiting for the last reply would gain 3 ms more, but needs state per request in the relay.
A small cluster keeps the 20 ms, since all replies of a round share one link there: with 1,000 saturating clients on three nodes, 7 ms took a node from about 4,000 to 5,100 writes per second to clients, at a lower throughput (one run each, on a busy host).
Clearing `TCP_QUICKACK` after each read and write changed nothing.

## Clients that are cut off from a zone

The rate limit of searches first applied to each node of such a zone. With 66 local nodes, two clients then resumed after 12 s instead of 7.
A search now also tries the relay of the latest detour, without a limit. With 36 nodes, cells of 4 and 300 transactions/s, no call failed, and the slowest took about 2.7 s. Each figure is from one run.

## Not done

- The peak of a small cluster with 1,000 clients is unchanged. Three nodes on two cores of a busy host, with 2,000 callers, did 2,537, 3,039 and 3,017 transactions/s before (de81350a), and 2,696, 3,076 and 3,113 after (194ed622).
  In another alternating series there, the ratio to 16 clients was 0.56, 0.65 and 0.55, against a target of 0.8 and [0.75 to 0.84 on separate cores](packet-cost.md#relays-in-a-small-cluster).
- Rehearsals on 42 machines have 2 to 5 links between cells per node, and 400 nodes have 38. By calculation, status queries there add 1,000 to 1,700 writes per second to a node.
- Forwarding still waits for the cycle, and so for the agents of the relay. That wait averaged 1 to 4 ms in the stage Send, so it got no stage of its own.
- Idle connections are not closed. They carry only TCP keepalives, and save a later handshake.
- The restart of a zone of 0.4.0 nodes still slowed calls to 3 to 4 s on 12 local nodes with 200 clients, without a failure. Those shared four cores, and I did not find the cause.
