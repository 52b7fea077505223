# Leaders leave a node whose links lose packets

## Problem

With 3% packet loss in one zone of three, the p99 of all commits rose 22 to 32 times at 6,500 transactions/s, and 4.5 times at 2,500/s. A dead zone left it normal.
All ten leaders of the zone were still there after 60 s. The balancer needs a high delay in four successive samples, and the [rule for stalls](bug-packet-loss-keeps-leaders.md) only refused handovers.

A temporary build logged each long round trip. Six nodes in network namespaces lost 3% in each direction in one zone, for 25 s:

| Link | Rate | Separate round trips above 20 ms | 50 ms | 100 ms | 180 ms |
|---|---|---|---|---|---|
| Healthy | 2,500/s | 6-16 | 0-1 | 0 | 0 |
| Lossy | 2,500/s | 29-38 | 19-21 | 18-20 | 16-20 |
| Lossy | 200/s | 9-17 | 6-15 | 6-15 | 6-15 |

So the signal is TCP's retransmission timeout of 200 ms. It is clean, but rare: 0.25 to 0.8 events per second.

## Design

`internal/storage/linkquality` has the queueing delay and the stalls of each link. Both come from the timestamps that frames already echo.

| Term | Rule | Effect |
|---|---|---|
| Stall | A round trip 100 ms above the shortest, during which this node's ticks were on time; a silence of 1.4 s; or 3 lost TCP segments in 300 | |
| Unstable link | Two stalls in 10 s, plus four times the rate of the node's best other link | No voluntary handover over it. Quorums use another follower. |
| Degraded node | Most peers report their link to it as unstable, and it has seen the stalls too. That lasts 20 s beyond the last evidence. | It hands over all shards, asks for none, and is avoided as a relay. |

The hard part is to ignore overload, where moving every leader would [pass the overload on](leader-balancing.md). A round trip includes both nodes' waits for a processor.
Each node therefore discards the samples that overlap its own late tick. A pause is then seen at one end of a link, and a stall of the network at both.

All comparisons are with another link, so a uniformly bad network moves nothing. The reference rate is at least the mean of 60 s, since one of three equal links is often free of stalls for 10 s.

The report is one new flag in a frame, which needs cluster version 5. Safety is not involved: the rules only start or omit ordinary handovers and elections.

## Results

| Case | Before | After |
|---|---|---|
| 3% loss in one zone, six one-core nodes of an idle VM, 6,500/s: p99 of each second from the third on, against 14-27 ms | 82-894 ms | 13-34 ms |
| The same at 2,500/s on shared cores: ratio of the commit p99 after 30 s | 4.5 | 1.2 |
| 3% loss in all zones for 40 s; 2.5 times the peak for 40 s | | No node was degraded. |

Each is one run. `benchmarks/zones.sh` repeats the first.

## Heavy loss

With 30% of one node's outgoing packets lost, the first version let 1% of 40 s of calls fail in 1 of 20 runs, all in the first 5 s. Its last shard left after 1.5 to 4.2 s (12 runs):
the notice and the handover both cross the lossy links, and an election needed both followers to hear nothing at the same time. Three changes brought that to 0.6 to 1.5 s:

- A degraded node hands over without notice.
- A follower with an unstable link to the leader joins the other follower's election, and campaigns if its log is longer. It forgets the leader exactly as after a lost connection.
  No read or commit relies on a leader's lease, so an election is safe at any time.
- A preferred replica that has seen repeated stalls follows for 5 s instead of 1 s before it asks to lead. In 1 of those 12 runs, it still took its shards back once.

The scenario then had no failed call in 20 runs.

## Options

| Option | Result |
|---|---|
| Round trips only | The two nodes left after 9 and 14 s, so the target of 10 s was missed. It remains the only signal outside Linux, and for delays without loss. |
| With the retransmission counters of `TCP_INFO` | They left after 2 and 4 s. Chosen; it costs one system call per peer and 250 ms. |
| A node compares only its own links | Not built. All links of a lossy node are bad, and so are those of an idle node between two overloaded ones. |
| Two own stalls confirm the reports | In the model, a node with 2 pauses/s between peers with 0.1/s was degraded for 29% of the time. It now needs as many stalls as it had pauses. |
| A shorter timeout with `TCP_RTO_MIN_US` | Not tried. It needs Linux 6.15. |

In the model of `monitor_test.go`, uniform rates of 0.01 to 0.4 stalls/s degraded no node in 30 minutes each. At 2/s, one node was degraded once, for 20 s.

**Limits.** Loss between the clients and a zone alone is not seen. An operator's `node move-leaders` takes precedence: no leader moves to an avoided node.
