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
| A recipient's predicted delay grows with the square of its work | Measured delay grew about linearly: 2 ms at 7,000 messages/s, 5 ms at 20,000. The square leaves slack, and replaces three rate limits. |
| A node advertises the rate and delay at which it was last slow | It replaces the hold-down. The node accepts load below that rate, and more from a peer that is much worse off. |
| That record expires after 10 s, four times later after each relapse, with jitter | A node that is slow only under load is probed rarely, and no common period arises. |
| A step adds at most 40% to a recipient's work, and borrowed shards leave first | Otherwise an overloaded recipient empties itself too. |
| Five steps in succession, then one per 30 s | It bounds the moves when no assignment fits. |

## Model

`loadpolicy_test.go` has a queueing model with a hard capacity. These comparisons used it with 12 nodes and 10 seeds of 10 minutes, and a port of the earlier rules.
Each cell has the moves, and the share of shard time on a node with more than 100 ms of delay. *Ring* places each node's shards on four peers instead of two.

| Case | Utilization | No moves | Earlier | New | New, ring |
|---|---|---|---|---|---|
| Equal nodes | 0.70, 0.85 | 0% | 0; 0% | 0; 0% | 0; 0% |
| One node at half speed | 0.70 | 8.2% | 34; 4.5% | 24; 0% | 5; 0% |
| | 0.85 | 8.2% | 36; 19% | 54; 16% | 363; 6.8% |
| Speeds change every 40 s | 0.70 | 5.6% | 127; 23% | 186; 4.2% | 203; 0.8% |
| | 0.85 | 9.1% | 114; 54% | 246; 42% | 543; 38% |
| One shard has six times the load | 0.70 | 8.2% | 50; 16% | 82; 8.7% | 119; 0.7% |
| | 0.85 | 8.2% | 28; 22% | 6; 25% | 537; 37% |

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
