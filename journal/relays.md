# Relays and the lazy follower

## Problem

[400 two-core machines](scaling.md#400-nodes) peaked at 30% of the rate per node of 50. A packet costs about 50 µs there, and a VM is saturated at
about two thirds of its cores. At the target, each of 70 clients sends each node about 100 frames/s, which no short wait can batch.

## Method

Counting with 400 local processes failed: other jobs had the machine at a load average of 170, and the 70 load processes lost each other.
So 21 storage VMs stood for two cells of the large cluster, and five load VMs ran 70 library clients. Every client link then has the rate that it has at
400 nodes, but a node has 20 peers and not 399. That reproduced the packets of the real run: 3,800 and 8,000 per second at 50 and 175 transactions/s per node, against 4,500 and 8,000.

Two experimental builds (e5b079a and 3d6a2f6, not kept) had the counters and the emulation, and switched designs every 6 s in all processes. Latencies are
medians of the per-second p50 and p99 of commits, in ms, over three to nine seconds from one to three turns. *Busy* is the cores of the median VM, tunnel included.
These runs are unchecked unless stated.

## Where the packets went

Writes per second of the mean storage node, without relays. It receives about as many.

| Kind | 50 transactions/s per node | 175 | 400 |
|---|---|---|---|
| Raft append | 288 | 625 | 228 |
| Raft append response | 303 | 519 | 239 |
| Read round, in a frame of its own | 225 | 300 | 6 |
| Read round response | 234 | 441 | 217 |
| Commit notice | 35 | 29 | 27 |
| Replies to clients | 280 | 989 | 2,142 |
| Status queries and their replies | 8 | 76 | 283 |
| Gossip, keepalives, placement | 19 | 24 | 11 |
| Requests from clients, received | 243 | 791 | 1,644 |
| Resolves in packets of their own, received | 115 | 394 | 767 |
| All packets, both directions | 3,792 | 8,042 | 7,579 |
| Of which bare TCP acknowledgments, by subtraction | 930 | 1,840 | 1,000 |
| Syncs | 374 | 659 | 186 |

**My first guess, that Raft bounds the peak, was wrong.** It is half of the packets at the rates that the large run held, but the pause cuts it to a fifth as the load grows.
Gossip and commit notices are negligible. The bound was the clients: a four-core load VM had 21,000 packets/s and 1.7 busy cores at 1,700 transactions/s, and the target needs 4,300.
On 102 real nodes the old code stopped at 66,000/s with the median load VM at 2.2 busy cores and 25,000 packets/s.

## Options

| Option | Client links; node links at 400 | Verdict |
|---|---|---|
| Direct | 400; 70 | The start |
| Through one node of each Raft group | 133; 23 + 2 | Not built. By calculation a client still has 33,000 packets/s. |
| Through one node of each cell of 10 | 40; 7 + 9 | Chosen. Each link writes once per interval, so packets do not grow with the load, nor with a hot key. |
| A tier of proxies | | Not built. It needs more machines, and a proxy has the packets of a large client. |

## What each change gains

| Rate per node | Design | Latency | Node: busy, packets/s | Load VM: busy, packets/s |
|---|---|---|---|---|
| 175 | Direct | 26/65; 24/72 | 1.15, 8,000 | 1.31, 11,800 |
| | Direct, always the longest pause (not kept) | 37/67 | 0.91, 5,600 | 1.38, 11,300 |
| | Direct, lazy follower | 25/69 | 1.01, 5,900 | 1.34, 11,200 |
| 400 | Direct | 48/96 | 1.09, 7,600 | 1.72, 21,300 |
| | Relays, interval of 6 ms | 82/141 | 1.07, 6,900 | 1.21, 7,300 |
| 750 | Direct | 73/163 | 1.28, 11,900 | 2.17, 31,200 |
| | Direct, lazy follower | 74/151 | 1.20, 11,100 | 2.15, 30,800 |
| | Relays, 3 ms | 108/268 | 1.27, 9,800 | 1.77, 13,000 |
| | Relays, 6 ms | 98/267 | 1.15, 7,600 | 1.50, 8,400 |
| | Relays, 9 ms | 103/193 | 1.10, 6,200 | 1.29, 6,100 |
| | Relays, 6 ms, lazy follower | 100/196 | 1.06, 6,500 | 1.43, 8,400 |
| | Relays, 8 ms, lazy follower | 101/184 | 1.06, 5,800 | 1.29, 6,800 |
| | The same, poller rounds of 0.5 ms (kept, as no rounds) | 97/176 | 1.07, 5,900 | |
| | The same, syncs not spaced (not kept) | 95/169 | 1.09, 5,900 | |
| | The same, status queries direct (not kept) | 100/180 | 1.09, 6,600 | |
| 1,000 | Direct | 136/532, and rising | 1.35, 14,200 | 2.33, 36,500 |
| | Relays, 8 ms, lazy follower | 116/266 | 1.17, 6,400 | 1.46, 7,000 |

The load VMs here do 3,150 transactions/s at 750 per node, so direct requests would need 100 healthy ones at the target, all near saturation.

**Relays cost about 30 ms per commit.** So a client uses them only above 15,000 frames/s, and only if its calls already take about 30 ms. The first threshold, 12,000, turned
38/91 into 72/259 at 30,000/s on 102 nodes, in a phase that also had slow nodes. The interval is a tenth of the calls' latency. With a larger share, the wait that it adds would keep relays on in a fast network.

A shorter interval does not lower the latency: its packets take the processor time that it saves in waiting.

Status queries always use relays, although direct ones gave reads a better p99 (126 against 149 ms). At 400 nodes, a node then needs 48 connections, which it opens
together at its first use of them, instead of opening one of 399 while a request waits.

The lazy follower halves the frames of Raft (666 to 318 per second) at the same latency, where the longest pause cost 11 ms. Each link of a group has one urgent
direction, whose frames also carry the other's messages. It makes separate work on commit notices and read rounds unnecessary.

## Aligned writes: not kept

A relayed round trip waits for four writes and the Raft pause, each with a random phase. In 3d6a2f6 (not kept), the nodes of a cell pull their
phases together from the arrival times of their frames, and start the Raft round and the writes to clients just after those arrive. Another cluster, later code, 750 per node:

| Design | Latency | Node: busy |
|---|---|---|
| Free-running, 8 ms | 77/134 | 1.03 |
| Raft pause of 4 ms, syncs not spaced | 72/138 | 1.18 |
| Aligned, 8 ms; with the round 1 ms earlier | 69/129; 76/137 | 1.04; 1.02 |
| Aligned, 10 ms; 12 ms | 72/132; 79/145 | 0.93; 0.91 |

I had calculated a gain of 25 ms. Only 52 to 67% of the frames arrived within 1.25 ms of their slot. A gain of 8 ms does not bring p99 to 100 ms, and would couple the store to the relays.

## Hot nodes

With the top card, the list and the contractor case at their absolute rates of the target or above, 21 nodes held 750/s each at 103/272, with one failure in 283,000.
The busiest node had 23,000 messages/s in 4,700 packets/s, **fewer packets than the median node**, because clients had moved to other relays. Direct requests had [saturated it](hot-nodes.md) near 3,400 list commits/s.

At 625/s per node, a pause of one node for 5 s and a kill of another failed no transaction. A busy loop on the node of the list, whose status records were there too, collapsed that shard: 6.6% of the phase failed.
The node did not count as slow, since its Raft loop still answered in time. The check found no violation in the 2,500,403 transactions of these runs.

A healthy node evidently has room for a hot shard beside its own. So a slow node now gives one up if both peers are healthy. No run has isolated that change.

## Cost in a small cluster

`bench --workload boards --coordinators 0 --keys 400000 --rate 60000 --warmup 2s --duration 8s` on an otherwise idle 32-core VM, where neither change is active, alternated:
2,543, 2,641 and 2,616 transactions/s per core before (2c40b40), and 2,574, 2,664 and 2,605 after (308f938). The commit p99 was 111, 43 and 44 ms against 55, 45 and 52.

[scaling.md](scaling.md#50-and-102-nodes-with-relays) has the runs on 50 and 102 nodes.

## Choosing by the period of the loop

Origins first chose the member with the least work. But with equal work, the mean cycles of 42 two-core VMs took from 0.7 to 6.5 ms. A member now reports the period of its
[event loop](event-loop.md) instead, so fast machines relay more. With 80 clients at 31,500/s, the rules alternated every 16 s, and the second half of each turn was measured:

| A relay is left for a member with | Commit | Read |
|---|---|---|
| Less work | 92/235 | 55/289 |
| **A period below about 60%** | 83/240 | 49/253 |
| A period below about 75% | 87/224 | 51/266 |
| A lower sum of both | 87/267 | 52/280 |

Each row has two or three turns of one run, during which all latencies also fell. Both changes back to the first rule raised the median by about 7%. The gain is small, but the new rule needs no weights for kinds of work.

## Small clients

160 clients with 470 transactions/s each stayed below the rate for relays, and overloaded 102 nodes at 75,000/s: 18% of the calls failed, and commits took 777/4,604. Forced through relays, the same load took
146/355, and a node sent 5,200 packets per second instead of 6,500. But at 25,000/s, direct requests take only 34/92. So a small client now follows the period that the nodes announce.
That was 1.2 ms at 25,000/s, 2.0 at 40,000/s and 3.8 at 75,000/s. With the new rule, no call failed at those rates, and commits took 34/92, 70/154 and 141-174/296-469.
It did not suffice for [hundreds of new clients](small-clients.md).

## What remains

- The commit p99 at 750/s per node is 130 to 500 ms, against a target of 100. A tenth of the commits are three round trips, and each is the slowest of several.
- A node whose agents are saturated, but whose Raft loop is not, keeps its hot shard.
