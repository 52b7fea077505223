# What stands in the way of a lower CPU cost

The peak is about 2,600 transactions per core-second, against a [calculated](roofline.md) 8,700. This entry looks for savings in the profiles of [400 real nodes](time-at-full-size.md), and **finds none above a few percent**.

## A node at 150,000/s

| Share of the VM's two cores | |
|---|---|
| The network's tunnel, interrupts and system time | 38% |
| The process in user mode, with the collector | 16% |
| Stolen; idle | 14%; 32% |

The median node wrote 4,600 packets per second, 12 for each of its transactions. **The cost is the number of links, not the work:** a node that led 15 shards served three times the requests with 0.63 cores instead of 0.47,
and wrote half as many packets, since clients avoided it as a relay. Halving all user time would free 8% of the VM.

Seven profiles of 5 s, as shares of the process. The rows overlap.

| Part | Share |
|---|---|
| Agents | 29% |
| Partitions: Raft, evaluation, apply | 22% |
| System calls | 15% |
| Receiving, with TLS and decoding | 15% |
| Allocation; marking | 12%; 2% |
| Sending, with TLS | 10% |
| Starting the log write | 4% |
| Waiting and waking | 5% |

Outside the runtime and the kernel, no function has 2% by itself. Three local nodes at 750/s each allocated 85 KB per transaction. The largest sites had 8, 7, 5, 4 and 4% of that.

## Tried

| Attempt | Measurement | Kept |
|---|---|---|
| Profile-guided optimization, with the profiles of the real nodes | Two clusters side by side at 750/s per node, three times: 703, 590 and 613 µs per transaction, against 716, 570 and 634 | No |
| `TCP_QUICKACK` off after each read, against bare acknowledgments | A model of the links between clients and relays, on loopback. Bare acknowledgments per data packet at 10, 19 and 27 packets/s per link: 0.59, 0.32 and 0.16, against 0.68, 0.31 and 0.16 | No. The kernel's timer of 40 ms cannot be lengthened. |
| Faulting the heap in on another thread | A regression within each node gave 2.8 ms of loop time per MiB of resident growth at 150,000/s. The growth was 4 MiB/s there, and 16 in the overload. So the bound is 1 to 4% of a loop, and 40% of its stalls. | Not built |
| A ballast of 512 MiB in each node, at 40,000/s on one machine | 2,567 and 2,787 per core against 2,414 and 2,525, but its first run [failed calls](overlapping-cycles.md#the-second-state) | No. It adds 1 GiB of resident memory. |
| [Longer cycles](overlapping-cycles.md) on one machine | 3,200 per core instead of 2,800 at 40,000/s, for 29 ms instead of 25 | No |

## What would help

Only designs with fewer packets or rounds, none of which is built: fewer links per node, commits in one replicated round, reads without a round to a follower, and one Raft group per set of replicas.
By the model above, the sparse links of small clients also carry a bare acknowledgment for every third packet. That was not confirmed on real machines.
