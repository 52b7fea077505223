# Pauses between rounds, and idle ticks

## Problem

Once keys were cheap, system calls, wake-ups and Raft were most of the store's profile. Batching that waits only for the previous
round makes batches as small as the CPU allows, so a faster engine mostly bought more rounds.

## Pauses

A node starts the proposals and read rounds of all its shards together, and then pauses. `jubilee bench --workload boards
--rate 30000` on an otherwise idle 32-core VM, one run each:

| Variant | Storage CPU per transaction (µs) | Raft loop of one node (cores) | Disk writes/s |
|---|---|---|---|
| No pause | 570 | 0.73 | 12,500 |
| Pause of 3 ms | 522 | 0.52 | 9,300 |
| With the heap settings | 480 | 0.46 | 10,700 |
| The same, and at least 1.5 ms between syncs | 478 | 0.47 | 8,500 |

Spacing the syncs gained nothing and was dropped. The pause is capped at 2 ms, since a commit waits for it twice.

My first rule looked only at the rate. A single client in `BenchmarkSubmit/get/idle` is fast enough to trigger it, and its
p99 was 2.3 ms. With the further condition of 8 requests in progress it is 0.15 ms. The cost remains for a closed loop of
many clients: 240 of them got 100,000 Gets/s, against 450,000 before.

## Idle cost

Six nodes with 30 shards, CPU per process from `schedstat`, one run each on a shared machine:

| Variant | Share of a core | Context switches/s |
|---|---|---|
| Before | 2.7% | 486 |
| Three ticks per wake-up at common wall clock times; heartbeat responses deferred sooner; the agents' periodic writes together | 1.7% | 322 |

At first I aligned single ticks too. Two followers with the same election timeout would then campaign at the same instant, one
time in ten. That was found by reading; single ticks now have a random phase.

A node of a large cluster has about 20 peers instead of 4, and will cost more. That was not measured.

## One slow disk

`BenchmarkSlowDisk` adds 50 ms to each sync of one node, which leads one shard of three. Three runs on a shared machine:

| | p50 (ms) | p99 (ms) |
|---|---|---|
| Normal | 0.67, 0.66, 0.67 | 2.1, 2.2, 2.0 |
| One slow disk | 0.69, 0.75, 0.74 | 2.4, 3.4, 2.8 |

The ratio at p99 is 1.1 to 1.5. A leader with a slow disk still serves cache misses from it.
