# The overload of 1,000 clients, on 42 machines

## Questions

[400 nodes collapsed](400-nodes-with-1000-clients.md) under 1,008 clients, and 42 machines reproduce that once four keys have their rates of the full size. One machine cannot answer these, because its packets cost almost nothing:

1. What is the highest rate that 1,005 clients hold, and what do the hot keys' nodes do in the seconds before the collapse?
2. Does the list alone cause it, or the cards? Does an existing tuning value prevent it?
3. What does each proposed change gain by itself?
4. Does a build that holds the load also hold a cut shard, a zone's loss and an upgrade?

**A hot card's agent starts the collapse, and [the changes to it](latency-makes-work.md) let new clients hold the full load, except in some runs with a starved node.** But there is little slack: where the hosts withhold much CPU time, `commits` and a zone's loss still fail. The upgrade missed its target in both runs.

## Method

[`benchmarks/multi-machine`](../benchmarks/multi-machine/README.md) ran 42 two-core VMs in three zones, with 210 shards and `relay_min_nodes: 1, relay_start_rate: 1570, relay_cell_size: 7`. 15 four-core VMs ran 67 clients each.
*100%* is 31,500/s, a node's rate at the full size, with `--hot-key-factor 9.5`. A *cold start* is 100% of `boards` from new clients. Latencies are p50/p99 in ms.

The factor gives the list and three cards their absolute rates. It adds at most one of them to a transaction, so under 3% have two. Still, 63% of the transactions have a hot key, against about 6% at the full size.
So this load spreads a hot node's trouble further than the real one, while a client has 6 cells instead of 39.

Each cell below is one run of 7 to 40 s unless it says otherwise. **Every cluster had other VMs, so compare only within one.** Only the last was checked.

| Cluster | Keys | Cores that the hosts withheld from the median storage VM; load VM | Null system: commit; read |
|---|---|---|---|
| 1 | 1,000,000 | 0.04; 0.18 | 39/350; 22/270 |
| 2 | 1,000,000 | 0.14; 0.16 | |
| 3 | 1,000,000 | 0.05; 0.08 | |
| 4 | 1,000,000 | 0.05; 0.50 | |
| 5, *starved* | 2,100,000 | 0.24; 0.58 | |
| 6, *quiet* | 2,100,000 | 0.03; 0.09 | |
| 7, *starved* | 2,100,000 | 0.16; 1.00 | 134/845; 85/613, and then 127/1,803; 80/1,576 |

## What starts the collapse

de81350a on cluster 1:

| Load | Commit | Read | Failed |
|---|---|---|---|
| 100% from 75 clients | 144/288 | 88/273 | 0 |
| 1,005 clients, raised in steps to 25% | 183/587 | 85/495 | 0 |
| To 100% | 241/719 | 170/1,118 | 0 |
| To 130% | 248/551 | 197/484 | 0 |
| To 160% | 813/4,801 | 558/4,801 | 41% |
| Back at 100%, after a pause | 258/789 | 167/954 | 0 |
| `commits` at 100% | 544/4,850 | | 37% |
| **Cold start,** twice | 1,214/4,854; 934/4,850 | 687/4,833; 621/4,870 | **44%; 37%** |
| With one hot card and the list | 834/4,624 | 502/4,719 | 16% |
| With the list alone | 250/945 | 146/1,678 | 0 |
| With no factor; then `commits` | 222/807; 260/843 | 132/1,011 | 0; 0 |
| With `admission_interval: 4ms, max_cycle_interval: 3ms` | 877/4,841 | 636/4,809 | 42% |
| With `relay_start_rate: 1` | 1,140/4,809 | 773/4,784 | 41% |

So 100% has two stable states, and the latency of the clients' first second selects the bad one. One card is enough, and the list is not. The node of a hot card, per second:

| | Healthy | Cold start: second 1 | 2 | 4 | 6 |
|---|---|---|---|---|---|
| Requests | 9,400 | 7,600 | 12,000 | 16,800 | 14,700 |
| Seconds in the agents | 0.34 | 0.24 | 0.90 | 0.83 | 1.19 |
| Tentative versions; pending requests | 1,100; 800 | 2,100; 2,200 | 3,100; 3,500 | 4,100; 9,800 | 5,600; 16,200 |
| Reads whose state was gone | 0 | 295 | 0 | 4,640 | 3,440 |
| Queueing, ms | 23 | 20 | 50 | 390 | 1,050 |

Its profile had the passes over a key's versions, and the encoding of its record. That node also holds the status keys of the card's commits, so from the third second on it counted as unreachable and blocked keys everywhere.
Requests that were answered "blocked" then reached 10,000 to 50,000 per second on such a node. The median node queued for 13 ms, and the load VMs used 2.3 of their 4 cores.

## Each change

The failed share. Most builds started just after a restart of all nodes.

| Cluster | Build | Cold start | `commits` | Cut shard; healthy shards | 160% |
|---|---|---|---|---|---|
| 2 | de81350a | 40% | | | |
| 2 | [Cheaper passes over a hot key](latency-makes-work.md) | 33% | 42% | | 45% |
| 2 | [A throttle](node-throttle.md) by the store's queueing | 50% | 53% | | 59% |
| 2 | [A hot node sheds its shards sooner](hot-and-saturated-nodes.md) | 47% | 46% | | 60% |
| 2 | [Slow nodes stop relaying](relays-under-stress.md); 44% of the nodes then did | 67% | 65% | | 69% |
| 3 | **acdbcd34:** small clients remember hot keys, and a late query keeps the history | **0; 0** | 0; 0.4% | 35%, with client restarts | 9% |
| 3 | The same, and a throttle by pending requests | 0.04% | 8% | | 6% |
| 4 | d6010f10 | 0 | 0.03% | 0.2% | 0.06% |
| 4 | The same, and two settings of the throttle | 0; 0 | 16%; 37% | 5%; 0.7% | 10%; 29% |
| 4 | The same, and busy relays hand over clients | 0.15% | 0.01% | | |
| 5 | f03b7e3e, twice | 0.02%; 21% | 50%; 53% | 2% | 50% |
| 5 | With that handover and longer write periods | 0.002% | 41% | | |
| 5 | With a throttle that starts late; even later | 0.003%; 20% | 26%; 38% | 3% | 28%; 40% |
| 5 | f03b7e3e with `admission_interval: 4ms` | 40% | 52% | | |
| 6 | d6010f10 | 0 | 0 | | |
| 6 | 302961eb | 0 | 0 | 0.001% | 0 |
| 6 | The same, and the throttle | 6% | 0 | 0.01% | 0 |

- Only the second round of changes to the agent and the writer has a gain that exceeds the noise. Two runs of one build on cluster 5 differ by 21 points.
- The throttle did not prevent an overload. Within one, it roughly halved the failures on cluster 5, and turned timeouts into refusals. Started early, it made a marginal load worse.
- On cluster 4, the median latency of `commits` rose throughout its 12 s in every build. The median loop was 80% busy from the start, so that limit is the whole cluster's CPU.

## Faults

| | 3900f7db on quiet cluster 6 | 5f0565d1 on starved cluster 7, with 12% through a coordinator |
|---|---|---|
| `boards` | Two cold starts: 213/709 and 223/1,155; none failed | 40 s: 345/1,328; none failed |
| `commits` | | 15% failed; at 83% of the rate 0.02% |
| 200% | 23% failed, nearly all refused; 47,000/s done | 37%; 35,000/s |
| A shard is cut off, and all clients restart; healthy shards | 185/501; 0.005% | 428/4,215; 4.4% |
| A zone is cut off and loses power for 32 and 40 s, and returns | 10 calls of 2 million | 31%; two zones did not carry the load |

On cluster 6, the p99 was 1 to 3.3 s for 7 s after the zone's loss, and 1.2 to 3.8 s for 11 s of its return, against 0.4 s. So even there the target of twice the normal p99 is missed.
Cluster 7's **7,514,510 transactions were checked, and every key was read back, with no violation.** Its slow nodes had moved so many shards that others led up to 12 instead of 5.

**The upgrade from 0.4.0 at 33% failed 5.8% from 1,005 clients** (cluster 4, d6010f10), **and 6.4% from 75** (cluster 7). It followed the documented steps, and took about 18 s.
In both runs, the latency on the old nodes was already rising before the first restart, and the second run already had refusals. The failures peaked while the later zones restarted, and ended within 2 s of the finalization.
`wait-stoppable` accepted each zone within 2 s, and `upgrade finalize` no longer stopped any calls. These runs cannot tell the cost of the restarts from the hot keys' overload of 0.4.0; a run without the factor would.

## My mistakes

- I changed the key count when cluster 5 happened to be starved, and could not tell that from a regression. An earlier build on the next cluster settled it. Each comparison needs such a build, and the stolen time.
- Phases of 8 to 12 s ended before a marginal load collapsed, which favored the builds without a throttle.
- A script restarted a node before the killed one had released its ports, and every later step waited for its timeout. That wasted 10 of the 140 core-hours.
