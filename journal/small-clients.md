# Small clients, dead relays and slow nodes

## Problem

[On 198 nodes](400-nodes-with-event-loop.md), 320 new clients failed 57% of their calls. A pause or a power loss raised the p99 of healthy shards to 1.0 to 1.8 s.
And the median was twice the null system's.

## Method

42 two-core VMs in cells of 10 ran `boards` at 31,500/s, from 80 or 600 clients on 8 four-core VMs. A node then has the links and the rate that it has among 400, if
`relay_start_rate` is scaled down to 1,570. Two things differ: more requests of a transaction share a packet, and one fault hits a ten times larger share of the cluster.

The builds had counters and switches, and are not kept. Latencies are p50/p99 in ms. The runs are unchecked, and a row is one run unless stated.
Unchanged code gave medians from 74 to 85 ms in different runs, so only variants that alternate within a run can be compared closely.

## Small clients

| Cause | Change |
|---|---|
| A new client sent directly until its first sample, so it dialled every node. | It starts on relays. If it stops using them, it dials one member per cell and second. |
| A relay that was silent for 250 ms, also during its handshake, made the client dial the whole cell. | Requests wait for another relay. |
| A timeout dialled the silent node and its two Raft peers, and each retransmission polled a random node for the placement. | A relayed node is pinged only after 1 s, and its peers only if it is still needed after a failover. The poll goes to a relay. |
| A link of a small client has about 100 frames/s, so almost none shared a packet. | Frames wait for a part of the relay's *service period*, which grows with the number of its clients. |

By calculation, larger cells do not help: with 600 clients, cells of 10 and of 20 both give a node about 6,000 packets/s in each direction, the same as no relays.
A third hop would halve that, but costs as much latency as the wait, and needs a new envelope.

| 600 new clients at the full rate | First 6 s | Failed | Afterwards | Load VM: busy cores |
|---|---|---|---|---|
| Before (76ff07d) | Medians of 2.2 and 2.4 s, then 382 ms | 20,000 in the clients, besides shed arrivals | 142/344 after 10 s | 2.75 |
| After; two runs | 254/1,027 in the first 2 s; 185/814 in the first 5 s | 0; 0 | 140/285; 141/292 | 2.6 to 2.8 |

**On 400 real nodes, [small clients still failed 6 to 11%](400-nodes-with-flow-control.md#400-nodes-f85980f).** The old code recovered here, unlike on 198 nodes, where a client has five times the connections. The changes were not measured one by one. The dials probably caused the collapse, since the wait saves packets without lowering the latency.
These variants alternated every 5 s:

| Clients per cycle in the service period | Mean wait, ms | Commit | Read | A node's writes to clients per second | Load VM: busy cores |
|---|---|---|---|---|---|
| 16 | 5 | 130/294 | 79/476 | 2,512 | 2.87, which is about its limit |
| **8**, kept | 13 | 142/278 | 84/509 | 1,863 | 2.60 |
| 4, up to 35 ms | 27 | 176/339 | 100/638 | 1,263 | 2.38 |

With 80 clients the wait is zero: 74/153 with the rule, and 75/156 without. At 42,000/s, the 600 clients had 210/561 to 238/775, and 30 calls failed in 9 s.
At 10,000/s they left the relays within 12 s, and commits went from 123 to 44 ms.

## A standby relay

An origin dials a second member of each cell in advance. When the relay is silent for 40 ms plus four mean waits, the standby takes over, and a client retransmits its requests for that cell.
The earlier rule waited 250 ms, then dialled, and left the lost requests to their timeouts. Those made the client suspect the nine healthy nodes of the cell.

One node at a time was paused for 4 s, twice, and killed, twice. The figures are for transactions on other shards, whose p99 is normally 140 to 190 ms:

| Build | Seconds with a commit p99 above 600 ms | Worst second | Worst 5 s: commit; read p99 |
|---|---|---|---|
| 76ff07d | 4 | 926 ms | |
| With the standby | 2 | 864 ms | |
| The same, with the nodes' reports of queueing | 0 | 407 ms | 292; 362 |

All those seconds followed pauses. What remains after a pause is not the relay, which only 3 to 6 of the 80 clients used. It is probably the [versions whose Commit was in flight](failover-under-load.md#5-the-replay-was-faster-than-intended).
They block their keys until the election, and how popular those keys are is chance. A dead follower costs at most twice `lazy_follower_delay`, and did not show in any run.

**The first version could collapse a client.** Every relay seems silent to a process that lacks CPU time, and each change of relay retransmitted its requests. Two of the eight load VMs, with 75 new clients each,
changed relays 500 times per second. A client now retransmits twice in succession, and then once per 5 s. Alternating runs of 8 s, each with 600 new clients:

| Retransmissions | Failed | Commit p99 |
|---|---|---|
| After every change | 6.6%, 3.7%; the third run was fetched before its end, with 1,245 failures per second | 4,078, 3,807 |
| Limited | 0, 0.003%, 0 | 418, 2,013, 970 |

## What did not lower the latency

With 80 clients. The first five rows alternated every 4 s, three times each.

| Variant | Commit | Read | Remark |
|---|---|---|---|
| Unchanged | 74/153 | 43/205 | |
| The second relay after 15 ms instead of 40 | 74/149 | 43/208 | 14 changes per second instead of 1 |
| After 250 ms | 75/154 | 43/211 | |
| The second follower after 3 ms instead of 10 | 73/148 | 43/204 | |
| The benchmark samples the nodes every 2 s | 75/154 | 44/207 | See below |

The next variants needed a restart. For 14 s of each run, a real-time process took half of both cores of two nodes.

| Variant | Commit before | Worst commit p99 of 5 s with the slow nodes | Remark |
|---|---|---|---|
| 76ff07d | 76-80/155-166 | 278 | |
| With the standby, which replaces a slow relay at once; two runs | 83/169-186; 82/165 | 264; 215 | The second run had 355 after the slow nodes had recovered. |
| Cells of 21 | 88-90/194-244 | 214 | The load VMs used 2.05 cores instead of 2.4. Not the default, because nodes are the bottleneck. |
| Each node's followers on four nodes instead of two | 91/186-196 | 247 | A node's cycle took 2.4 ms instead of 2.0. Not kept. |

No difference in the third column exceeds the noise. Leaders already leave a slow node [after a second](leader-balancing.md), and these runs had 4 to 10 moves each.

**Fewer hops** were [tried before](event-loop.md#with-relays-what-did-not-help). **Fewer second rounds** were analysed, but not built. 12% of the reads took two rounds, mostly for a ReadAt, and 1.1% four or more.
Those make the read p99. By calculation, the youngest committed write of a very hot key is about as old as the read's own round trip, so V7 accepts it in about half of the rounds. A read of two such keys needs both in one round.
Reading them in turn would add a ReadAt to each try. A remedy must let the agent omit the writes that were prepared after the read began, which changes R1 and the safety argument.

## The benchmark's own samples

In the five minutes on 198 nodes, the commit median alternated between about 84 and 96 ms without one exception, in step with the benchmark's status query to every node. On 42 nodes the effect was too small to
measure in the comparison above, and was about 5% in other runs with samples. The benchmark now samples 400 nodes every 20 s, except in a phase with faults.

## Hot keys at the rates of 400 nodes

At 300,000/s, the list has 5,000 commits/s, and each of three cards 5,000 reads and writes. Here a transaction drew at most one of these cards, so that the rates were those, or higher.
Most transactions then visit a hot node, against 7% among 400 nodes.

| Rate of each key | Limit of versions per key | Commit | Read | Failed per second | Messages per second of the busiest node |
|---|---|---|---|---|---|
| 5,000 | 1,024 | 82-98/180-270 | 48-58/350-450 | 0 | 15,000 |
| 5,000, from 600 clients | 1,024; 4,096 | 171/478; 169/446 | 119/858; 114/885 | 0; 0 | 16,500 |
| 7,500 | 1,024; 4,096 | 90/236; 95/525 | 53/434; 55/452 | 0; 0. In another run, up to 2,000 with 1,024. | 20,000 |
| 10,000 | 1,024; 4,096 | 128/1,090; 125/2,267 | 62/507; 99/1,739 | 258; 1,509 | 25,000 |

The calls are refused because a record is full, while its node still answers quickly. So I expected a higher limit to help. It was worse, probably because every CAS rewrites all versions. The limit stays, and one
key on such a node holds about 7,500 writes/s.

## Eight-core nodes

Nine nodes with 282 shards stood for 63. The hosts took up to 1.2 cores of one node in the second row.

| Clients; path | 4,700/s per node: commit | With `max_cycle_interval: 2ms` | 2,800/s per node |
|---|---|---|---|
| 77; direct | 75/175 | 81/205 | 46/91 |
| 77; cells of 4; two runs | 62/136; 93/514 | 106/500 | 51/99 |
| 77; one cell of 9 | 84/300 | 87/199 | |
| 33; direct | 58/142 | 61/141 | |
| 33; cells of 4 | 61/130 | 74/199 | |

Relays gain nothing there, and a longer interval loses. A node used 4.2 of its cores, 1.6 of them outside the process.
