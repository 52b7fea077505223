# Raft on several threads

## Problem

All Raft groups of a node shared one task. With 126 replicas on eight cores it was 75 to 80% busy, and a CAS waited for it about six times, so
[the event loop was slower than release e4c8eb3](event-loop.md#eight-core-nodes-with-many-shards) there. Such a shard has almost no batching, so the cost of a Raft round matters
too. A profile of three nodes with 126 shards at 15,000/s showed the store at 44% of a node, and etcd's library with our conversions at half of all allocated objects.

Latencies are p50/p99 in ms. *The VMs* are six eight-core nodes with 252 shards, and three more with 12 clients, which offer 30,000 `boards` transactions/s for 10 s after a
shorter first phase. The same build gave medians from 46 to 65 ms within ten minutes there, so only alternating runs compare, and **a difference below 15% decides nothing**.

## Design

A partition does the frequent work of its replicas: appends, heartbeats, their responses, requests and applies. Everything else stays on one control task, which excludes all
partitions. So recovery, membership and snapshots kept their single-threaded code. The log and the frames stay shared.

| Question | Decision |
|---|---|
| How does the control task exclude the partitions? | As their parent in the event loop, which leaves a task pending while it cannot run. My first version used a `sync.RWMutex`. That blocks a thread of the loop, and hung a test whose simulated clock waits for blocked goroutines. |
| A partition meets something rare, such as a snapshot or a large append. | It passes a closure to the control task. To Raft that is a delayed message. |
| A partition commits a configuration. | The replica gets no further `Ready` until the control task has adopted it. Raft is still stepped meanwhile, as it always was between a commit and its `Ready`. |
| A peer restarts while its messages are queued. | Each message has its sender's incarnation, which the partition compares when it steps it. |
| A frame has a notice and an append of the new generation. | Partitions take no messages while the control task has a frame. |
| Why not send whole frames to the control task while it has one? | Under load it would then always have one. Rejected by reasoning. |

### Read rounds beside the library

`ReadIndex` cost a `Step` and a `Ready` on all three replicas, although a read round changes no state of Raft. The store now sends the same two messages itself.

- A follower answers if the heartbeat has the term of its last `Ready`. Raft may have adopted a later term since, but no vote of that term has left the replica, so no later leader can rest on it yet.
- The leader counts responses of its own term, in both majorities of a joint configuration. It forgets those of a peer that restarts.
- The read needs no commit index. Only the leader delivers results, after it has applied them, and it serves only once it has applied an entry of its own term.
- With leases the follower still steps Raft, because a lease rests on its election timeout. It also does so for a heartbeat with a commit index, as an earlier release sends it.

## Each change

On the VMs. The first four builds ran twice, in this order. CPU is that of the storage nodes per transaction.

| Build | Commit | CPU, µs | At 45,000/s, one run: done/s |
|---|---|---|---|
| 76ff07d, one task | 86/448; the other run collapsed, with 7,798 failures | 568; 722 | 26,457 |
| Partitions (f877d1d) | 65/172; 66/204 | 622; 617 | 32,744 |
| The same with a Raft core of our own, not kept | 54/139; 52/140 | 533; 540 | 39,772 |
| Partitions, own read rounds, fewer allocations, no deferred applies. It also has other changes of that hour, in the agent and the flow control. | 62/267; 55/150 | 548; 580 | 42,386 |
| Without; with the short tail, three alternating runs | 62-71/167-224; 64-65/164-204 | 566-577; 553-560 | |

**Partitions cost 9% more CPU**, since rounds are shorter and batch less. On 32 cores with 15 replicas per node, 8 partitions did 1,120 to 1,135 per core at 10,000/s, and one did 1,128 to 1,188.

**The short tail.** A replica kept 1 MiB of entries, each with pointers. It now keeps 128 entries, unless it leads a follower that lacks more. A collection marks for 30 to 52 ms instead
of 57 to 76, and the live heap is 270 MB instead of 385. But the smaller heap is collected 1.6 times as often, so the p99 did not move. `GOGC=off` was useless as a bound: its page faults gave 136/803.

**Deferred applies are deleted.** They relieved the single task. At 60,000/s on 32 cores, commits took 22-25/63-101 with them. Without, two runs took 19-20/50-57, and one on a disturbed host 71/935. CPU was equal.

### A Raft core of our own: not kept

ee17dd4 has the package, which 49de67c reverts; its integration is not committed. It has about 780 lines, calls its host directly instead of producing a `Ready`, and allocates nothing per message. With it
and a hand-written codec, a node took **13% less CPU** than with partitions alone, which bounds what any other use of the library can gain. It passed the store's tests, 900 simulation seeds, two audits, and random
faults in groups mixed with etcd's library. That is little beside the years of use behind the library, and an error in consensus loses data. So the library stays.

## The result

Three alternating, checked runs on the VMs, against the release:

| Build | Commit | Read | CPU, µs |
|---|---|---|---|
| e4c8eb3 | 59-73/184-242 | 27-34/114-138 | 490-500 |
| 01aea0b, with the other changes of that hour | 46-58/126-172 | 21-27/71-100 | 549-567 |

The latency is lower than the release's, for 13% more CPU. **A p99 of 100 ms is missed** at 5,000/s per node, and met only in some runs at 3,333 (83 to 128).

A node uses 2.8 of its 8 cores, and no stage but the sync waits 1 ms on average. The network is the largest part: under this load a TCP handshake between two VMs took 2.2 to 5.9 ms at the median, and 4 to 10 ms
at p90. A commit has four round trips, of which two wait for the slowest of several shards.

| Variant on the VMs | Default, nearby | Variant |
|---|---|---|
| `max_cycle_interval` of 3 ms, one run | 57/176, 548 µs | 67/190, 434 µs |
| `max_cycle_interval` of 0.2 ms, one run | 57/168, 555 µs | 52/152, 603 µs |
| No lazy follower, one run | 57/168, 555 µs | 60/217, 578 µs |
| `lazy_follower_delay` of 2 ms, three runs | 46-58/126-172 | 50-58/141-171 |

On one 32-core machine with six nodes and 30 shards, 76ff07d against 76ff07d with only the kept changes of this page. Each cell has three alternating, checked runs of 3 s. The host disturbed
the third pair, and the first run of 76ff07d at 60,000/s.

| Load | 76ff07d | With the changes |
|---|---|---|
| 10,000/s: commit p50 | 10.2; 9.4; 16.2 | 8.1; 8.6; 10.9 |
| 10,000/s: per core | 1,106; 1,132; 941 | 1,163; 1,141; 1,094 |
| 32 callers: done/s | 6,296; 6,260; 4,315 | 6,962; 6,789; 4,029 |
| 60,000/s: commit | 103/1,893; 22/74; collapsed | 20/53; 20/55; 194/1,847 |
| 60,000/s: per core | 1,741; 2,873; collapsed | **2,668; 2,664**; 1,503 |
| 2,048 callers: done/s | 64,572; 69,783; 20,979 | 64,925; 74,344; 37,848 |
| `GOMAXPROCS=2`, so one partition, at 4,500/s: commit p50 | 8.1; 8.2; 11.9 | **8.7; 9.4**; 9.6 |

So the CPU per transaction did not fall, and at 60,000/s it rose by 8% against the one undisturbed run. Whether one partition is slower is open: five more pairs on a busy machine gave 9.3 to 19.1 ms
before and 7.7 to 24.8 after, and I found no cause in the code. It was not measured on two-core VMs.

## Moderate load on 32 cores

Six nodes share one disk. Three alternating runs of 3 s at 10,000/s, with partitions and the core that was not kept, so the figures are a bound.

| Variant | Commit p50 | Read p50 | 32 callers: done/s |
|---|---|---|---|
| 76ff07d | 9.4-12.7 | 3.9-4.9 | 5,889-6,314 |
| Partitions and the core | 7.6-7.8 | 3.1 | 6,902-7,112 |
| A sync starts as soon as a write is queued, not in its stage | 7.8-8.2 | 3.4-3.6 | 6,530-6,936 |
| No interval | 7.7-8.5 | 3.2-3.5 | 6,391-7,315 |
| The log in memory | 5.3-6.0 | 2.8-3.2 | 7,651-8,858 |

A node syncs 1,100 times per second, for 0.55 ms after a wait of 0.6 ms. That is 2 ms of a commit. I expected the earlier sync to remove the wait, and it gained nothing, probably because six nodes share the disk.
The rest is hops. A read has four, no sync, and takes 3.1 ms. The loop is about 75% busy, and 40% of that is 12,000 socket tasks per second at 25 µs each, so a message waits for a cycle of 0.5 ms and then for
the stages before its own. **No change in the store can reach 4.5 ms**, since a disk that takes no time does not.
