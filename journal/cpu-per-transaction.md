# The CPU of a transaction, once the profile is flat

## Problem

`boards` ran at 2,687 transactions per second and core at 60,000/s, against a target of 3,000. Outside the kernel, no function has more than about 6% of a
node's profile. Agent loops take 40%, the Raft loop 18%, system calls 15%, allocation 14%, the scheduler 6 to 9% and marking 3%; these overlap.

Unless stated, a figure is one run on an otherwise idle 32-core VM. Differences of 3% are within the noise.

## Memory traffic

Saturation: `jubilee bench --workload boards --coordinators 0 --rate 100000 --max-outstanding 1500 --warmup 2s --duration 6s`.

| Variant | Transactions/s | Per core | Node CPU (µs) |
|---|---|---|---|
| Before | 73,492 | 3,045 | 248 |
| Followers reuse the memory of replaced records; the agent shares a loaded record with the store | 72,431 | 2,986 | 252 |
| Also: a key without a write for 1 s is rewritten with the next batch | 74,274 | 3,134 | 238 |
| Also: [shared refreshes](hot-key-refresh.md) and a faster delta encoder; another VM | 77,509 | 3,176 | 234 |
| Also: profile-guided optimization | 77,472 | 3,163 | 234 |
| Also: 5 agent loops per node instead of 3 | 73,353 | 2,980 | 251 |

- **I expected 10% from fewer allocated bytes, and measured nothing.** Reuse and sharing cut records from 31% to 18% of the bytes, and marking and
  sweeping were too small to matter. They stay for the fewer collections.
- **The early rewrite** finds the key still in the processor's cache. It adds few CASes, since a cold key is seldom written again within 0.5 s.
- **The delta encoder** needs no index when the target only appends to the base. `BenchmarkAppendDelta` takes 410 ns instead of 1,071.
- **Profile-guided optimization** gains nothing, since inlining removes no cache miss. It is not used.
- **Reusing the agent's encoding buffers** (`983e52c`) moved encoding from 4.5% to 3.1% of a node, and the store's copy from 5.1% to 6.0%. Removed.

## Rounds

A transaction costs the nodes 234 µs at saturation and 280 µs at 60,000/s. The difference is smaller batches. Runs of 7 s at 60,000/s:

| Variant | Per core | Commit p99 (ms) | Read p99 (ms) |
|---|---|---|---|
| Pause of 2 ms, for 30 s, before reads checked ownership concurrently | 2,647 | 42.2 | 27.1 |
| Pause of 2 ms* | 2,673 | 208 | 161 |
| The same for 30 s*, which served only 50,935/s | 2,486 | 376 | 298 |
| 2 agent loops* | 2,632 | 266 | 215 |
| Agent loops iterate at most every 0.7 ms* | 2,673 | 63.5 | 40.9 |
| `GOGC=500` | 2,646 | 150 | 105 |
| **Pause of 3 ms** | 2,779 | 35.7 | 20.6 |

In the runs marked *, the host withheld up to 4.6 cores on average, so their latencies say nothing about the variant.

A new VM also backs its memory at the first touch, page cache included. A 30 s run on such a VM had a read p99 of 171 ms; the first row
ran after 80 GB had been written to once.

## Twelve server cores

Closed loops of 2 to 3 s against 6 nodes, each with `GOMAXPROCS=4`. Cells are transactions/s.

| Workload, in progress | Before | One loop per node | Two loops | Two loops, pause at most twice a round's latency, no long pause |
|---|---|---|---|---|
| `peer-mix`, 2,048 | 53,027 | 60,502; 62,360 | 64,399 | 62,618 |
| `peer-write`, 2,048 | | 27,249; 29,258 | 34,580 | |
| `peer-uniform`, 2,048 | | 74,866; 87,882 | | 95,869 |
| `peer-uniform`, 256 | | 41,826 | | 44,922 |
| `peer-uniform`, 32 | | 9,024 | | 10,980 |
| `peer-mix`, 32 | | 8,499 | | 10,003 |

Where a cell has two runs, the second has more of this entry's changes. Four cores now get two loops, and the latency bounds a pause below 2 ms. That
exact combination, with the pause of 3 ms, was not timed.

## What bounds the missed targets

- **Per core.** The generator and the library take 80 to 100 µs, which leaves the nodes 240 for the target. They reach that only at saturation.
- **Five times the best peer** needs 120 µs per `peer-mix` transaction and 265 per `peer-write` commit on fully used cores. They take 150 to 160 and about
  290, on 10 of the 12 cores. Two thirds of the `peer-mix` reads need a second round, since two hot keys seldom share a snapshot.
- **32 in progress.** Nothing batches, so a transaction costs over 800 µs of wake-ups and system calls in the nodes, and 12 cores allow at most
  15,000/s. A read makes a quorum round on five shards, where PostgreSQL asks one process.
