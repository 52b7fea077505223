# Leaving slow nodes without herding

## Problem

On 400 nodes, leaders moved 1,424 times in 11 minutes, and the cluster collapsed about every 2 minutes, which was also the hold-down of
[the first balancer](hot-nodes.md). That balancer is not proven to be the cause, but it had three defects:

- It needed 4 s to leave a slow node.
- It then moved everything, until the peers had 1.65 times the mean rate, however busy they were.
- The emptied node accepted nothing for 2 minutes, so an overloaded recipient could give nothing back.

## Design

| Rule | Reason |
|---|---|
| Samples of 250 ms; four in a row make a node slow | A garbage collection marks for 60 to 210 ms, and touches at most two. |
| Delay counts from the least round trip of about 16 s | The least of the same sample hides a standing queue. |
| Every frame echoes the peer's last timestamp | With one echo per timestamp, a paced event loop missed the stalls that began after all its frames had been answered. Tested only in simulated time. |
| A recipient's predicted delay grows with the square of its work | Measured delay grew about linearly: 2 ms at 7,000 messages/s, 5 ms at 20,000. The square leaves slack, and replaces three rate limits. |
| A node advertises the rate and delay at which it was last slow | It replaces the hold-down. The node accepts load below that rate from a peer that is slow too, and more from one that is much worse off. |
| That record expires after 10 s, four times later after each relapse, with jitter | A node that is slow only under load is probed rarely, and no common period arises. |
| A step adds at most 40% to a recipient's work, and borrowed shards leave first | Otherwise an overloaded recipient empties itself too. |
| Five steps in succession, then one per 30 s | It bounds the moves when no assignment fits. |

## Model

`loadpolicy_test.go` has a queueing model with a hard capacity. These comparisons used it with 12 nodes and 10 seeds of 10 minutes, and a port of the earlier rules.
Each cell has the moves, and the share of shard time on a node with more than 100 ms of delay. *Ring* places each node's shards on four peers instead of two.

| Case | Utilization | No moves | Earlier | New | New, ring |
|---|---|---|---|---|---|
| Equal nodes | 0.70, 0.85 | 0% | 0; 0% | 0; 0% | 0; 0% |
| One node at half speed | 0.70 | 8.2% | 34; 4.5% | 17; 0% | 5; 0% |
| | 0.85 | 8.2% | 36; 19% | 54; 16% | 296; 5.6% |
| Speeds change every 40 s | 0.70 | 5.6% | 127; 23% | 180; 4.5% | 205; 0.2% |
| | 0.85 | 9.1% | 114; 54% | 249; 42% | 531; 41% |
| One shard has six times the load | 0.70 | 8.2% | 50; 16% | 71; 10% | 78; 0.5% |
| | 0.85 | 8.2% | 28; 22% | 6; 25% | 547; 36% |

At 0.85 a group with a slow node has less capacity than load. Every balancer then spreads the overload, and not moving scores best. The new rules
also move more often than the earlier ones, which froze a node for 2 minutes.

Each rule by itself, with changing speeds at 0.70, in shorter runs. The prediction and the slow record alone gave 222 moves and 14%.

| Added rule | Moves; share | Kept |
|---|---|---|
| Borrowed shards first | 145; 4.8% | Yes |
| Steps of 30% | 125; 5.0% | As 40%. On machines, 30% and a stricter threshold left three shards on the slow node for 6 to 10 s more. |
| Steps of 15% | 90; 3.4% | No: too slow |
| No step while the delay falls | 167; 11% | No |
| A step keeps 35% of the sender's rate | 107; 4.6% | No: it does not protect a single recipient |

The limit on steps changed little in groups of three, and cut the ring's moves at 0.85 from about 2,000 to 540.

## Machines

Twelve two-core VMs and three load VMs ran `bench --workload boards --keys 150000 --phase rate=R,duration=44s`, with the variants in alternation. For 15 s, a real-time
process took half of both cores of one node, in slices of 4 to 20 ms. That raised its delay from 2 ms to 12 ms. Each entry is one run: the medians of the per-second commit p50 and p99 in
those 15 s, in ms.

| Variant | First move | 9,000/s | 17,000/s | Failed at 17,000/s, thousands |
|---|---|---|---|---|
| No moves | | 64/154, 60/211, 57/186 | 100/370, 128/810, 149/1,094 | 0, 12, 1.9 |
| Earlier | 4 s | 58/139, 55/206, 47/145 | 93/341, 109/812, 95/503 | 0, 24, 5.4 |
| New | 0.9 to 1.2 s | 48/99, 57/155, 46/121 | 114/1,031, 84/340, 108/704 | 1.9, 0, 11 |
| New, ring | | 56/141, 55/161, 60/146 | 134/993, 253/2,607, 95/349 | 7.3, 12, 0 |

- **The runs at 17,000/s decide nothing.** The hosts became busier after the first run of the first two rows, and p99 was then 530 to 1,570 ms before any node was throttled.
  The new rules moved no leader in those overloaded seconds in groups of three.
- At 9,000/s, p99 before the throttling varied from 105 to 327 ms, so the gain there is also within the noise. Three or four of the five shards left after 1 s, and the last after 2 to 6 s.
- Four of the runs at 17,000/s were stopped before their check. The other 20 had no violation.
- Two runs returned a shard to a node that was still slow, and removed it again within 4 s. Since then only a sender that is slow itself may do so. That rule, and the
  limit on steps, were measured only in the model.
- A handover is not free. With one, the worst second had a p99 of 390 to 710 ms at 9,000/s, against about 220 ms with no move on quiet hosts. Moving pays only if the slowness lasts. [Later changes](handover.md) reduced that cost.

## Placement

Groups of three stay. The ring absorbs a slow or hot node better in the model, while the cluster has slack. On machines it was no faster, and used about 1% more
CPU in the storage processes; packets were not counted. Under overload it passes load on to further nodes, with twice the moves or more in the model.

## Not tried

- Moving replicas by load, which a group without spare capacity would need.
- The new rules on 400 nodes, or for longer than a minute on machines.
