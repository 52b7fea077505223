# Moving leaders away from hot and slow nodes

## Problem

At the scale target, the leader of the hot list gets 5,000 commits/s, each a Begin, a Prepare, a Commit and a Resolve. That is three times
the messages of an average node, on top of its four other shards.

The first run on 50 VMs showed a second case. A host took 1.13 of one node's two cores, and that node's five shards failed the whole run at 25,000/s.
At any time 3 to 5 of the 50 nodes lost more than 0.45 cores, and which ones changed within minutes.

## Who decides

| Option | Verdict |
|---|---|
| The placement controller reorders replicas | Not built. It probes a node every 20 s, and every move would be a new table for all clients. |
| Each leader, from figures in the Raft frames | Chosen. It costs no message, and clients follow the usual redirect. |

## Signals

| Signal | Verdict |
|---|---|
| Store operations | Wrong for a hot key: the agent merges thousands of writes into a hundred CASes. |
| Processor time | Useless: the process used 0.57 to 0.62 cores at 200 and at 570 transactions/s, because rounds fill what is free. |
| Messages that the shard's agent receives | Chosen for load. |
| Latency of read rounds | A node that leads nothing has none, so it could not tell that it has recovered. |
| Round trips of frames | Chosen for slowness: the root mean square of their excess over the least one, per second, and the least of that over a node's links. |

At 400 transactions/s per node, healthy nodes had a delay of 1 to 4 ms, and nodes that lost 0.6 to 1.0 cores had 6 to 15 ms.

## Results on 50 nodes

One run each, at 20,000/s. Figures are medians of the per-second p99 of commits.

| Version | Result |
|---|---|
| Load only | 262 ms, then 666 ms. The preceding ramp into overload had made about 90 moves, 9 of them by one node. |
| With slowness, averaging over 4 s, and a hold-down of 2 minutes | Three slow nodes gave up all 15 shards, and 6 other shards moved. p99 fell from 198 ms to 97 ms within 45 s. |
| The same, with keys as hot as at 160,000/s on 400 nodes | **Failed.** Two slow nodes moved all their shards to the third, which got 16,800 messages/s. |
| With a bound on the recipient's rate, and keys as hot as at 128,000/s | The busiest node gave up four shards, and kept one with 11,800 messages/s. The median node had about 3,000. |

In that last run the hot node was offered 2,130 list commits/s. It had 14,000 packets/s, 1.4 busy cores and a delay of 7 to 9 ms. In a
[later ramp](scaling.md#50-nodes-with-the-fan-in-and-hot-keys-of-400), 2,500 list commits/s passed without failures, and the cluster saturated near 3,400.
**We never reached 5,000 list commits/s on one of these VMs.**

Two corrections followed. With one move per second, a stalled node stayed in the path for 9 s, so a slow node now starts all its moves at once.
And about ten nodes gave up their leaders just after a preload, so delay now counts only under load. That had been 55 moves in 9 s; the whole next run had 18.
Three single moves in a steady run left the per-second p99 at 100 ms.

## Oscillation

A move needs the recipient to end below 75% of the sender, and a return allows 115%. `TestLoadBalancingDoesNotOscillate` runs both rules on noisy rates.
Slowness has no such gap, since a node recovers once it leads nothing. The hold-down bounds that cycle to one in two minutes.

## Fewer packets for the hot node

An experimental build (85dda02, not kept) gave 50 nodes the fan-in and hot keys of 400, and switched designs every 4 or 8 s in all processes. The runs are unchecked, and each figure
covers six seconds from three turns. Packets are thousands per second, received plus sent. Latencies are medians of the per-second p50 and p99 of commits, in ms.

| Design | Rate | List's node: packets | Top card's node: packets | Latency | Kept |
|---|---|---|---|---|---|
| Status key on the hottest key | 21,000 | 23.1 | 20.3 | 124/789; 2,862 failed/s | |
| Not on the list's shard | | 13.0 | 20.1 | 79/390; none failed | Yes |
| Nor on the top cards' shards | | 13.6 | 17.7 | 90/395; 2,470 failed/s | No |
| Not on the list's shard, and clients space their writes three times as far | | 10.2 | 17.1 | 85/188; none failed | Yes |
| Status key on the hottest key | 18,750 | 18.5 | 17.6 | 71/155 | |
| Only the wider spacing | | 16.5 | 16.5 | 80/181 | |
| Only a busy node's replies, 15 ms apart | | 18.7 | 18.1 | 77/228 | No |

Spacing the replies saved nothing. Without the emulation, the wider spacing changed 42/92 to 44/91 at 17,500/s, and 64/155 to 61/129 at 35,000/s, with a quarter fewer packets into the busiest nodes.
Five eight-core load VMs instead of nine with four cores did 21,187 of 25,000/s against 19,510, over all designs and without coordinators, but two of the five lost 1.2 cores or more to their hosts.

Field writes rarely overlap, so the list's agent rarely has to ask for a status elsewhere. Every read of a card overlaps every write, so a card's agent would only trade Commits for queries.
A status key elsewhere also lets a cut-off shard block fields of the list. The rule therefore needs 1,000 writes/s and 160 shards.

On 400 nodes the list reached about 1,170 writes/s for five minutes, and [other limits came first](scaling.md#bottlenecks).

## What remains

- A slow node keeps a hot shard unless both peers are healthy. [relays.md](relays.md#hot-nodes) has the later runs, which reached 5,000 list commits/s.
- Two hot shards in one group of three leave only one node for the other thirteen. Replicas do not move by load.
- Not tried for the hot node: relieving it of its follower replicas, and moving the hot shard to the fastest node of its group.
- A slow client machine delays its own calls, and the readers of its undecided versions.
