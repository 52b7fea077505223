# What a transaction costs in the client, and who writes when

## Problem

The budget for `boards` is 333 µs of CPU per transaction over all processes. The bench process alone took about 225 µs at
60,000/s. A contended mutex was the suspect. That was wrong: locks were 3% of the profile. The time went to garbage
collection, to system calls and to waking threads.

## Method

The real generator, recorder, library and TLS transport ran against a second process that played six storage nodes. It
answered reads at once and the two rounds of a commit after 1 to 2 ms each, without executing anything, so these runs
check no answer. That program was not kept: the real cluster now shows the same costs in the `cores` line of `bench`.

Unless stated: 60,000 transactions/s, two clients, runs of 2 s on an otherwise idle 32-core VM, three runs per row. Figures are µs of
CPU per transaction. The two tables are separate series of runs. In the first, the VM's host was busy, and variants in different rows were not always alternated.

| step | bench process | its writes per transaction | answering process |
|---|---|---|---|
| start | 225, 193, 240 | 2.1-2.4 | 51, 51, 54 |
| 256 MiB between collections | 166, 174, 197 | 2.7-3.2 | 58, 61, 70 |
| plus coalescing until frames = calls in progress | 115, 131, 120 | 0.7-0.9 | 41, 46, 47 |
| that coalescing without the headroom | 145, 167, 222 | 0.3-0.9 | 29, 36, 42 |

| variant, each adding to the row above | bench process | writes | answering process | read / commit p50, ms |
|---|---|---|---|---|
| as above, with shared deadline contexts | 126, 128, 114 | 0.9 | 48, 49, 45 | 0.9 / 4.7 |
| `GOMAXPROCS=8` | 100, 100, 89 | 1.0 | 51, 52, 47 | 0.6 / 4.4 |
| huge pages | 98, 93, 86 | 1.0 | 43, 48, 47 | 0.6 / 4.3 |
| frames = 2 × calls | 78, 82, 76 | 0.5 | 35, 36, 34 | 0.9 / 5.0 |
| frames = 8 × calls, in effect the 1 ms timer | 73, 76, 67 | 0.3 | 27, 28, 25 | 1.5 / 6.3 |
| generator sleeps at least 1 ms | 69, 67, 60 | 0.26 | 26, 26, 24 | 2.4 / 7.3 |
| the same with `GOMAXPROCS=32` | 79, 75, 65 | 0.24 | 28, 27, 24 | 2.3 / 7.1 |
| the same with `GOMAXPROCS=4`, nearly saturated | 61, 53, 41 | 0.24 | 29, 26, 21 | 2.6 / 7.6 |

One write per transaction less saves about 30 µs in the client and 30 µs in the node, because it also removes a read, a reply
and their wake-ups.

## When a frame may wait

| rule | why not |
|---|---|
| A writer goroutine takes what has accumulated (the start) | It batches only while the CPU is saturated. With idle cores it made 2 to 3 writes per transaction. |
| Wait when a connection's frame rate is high | Not built. A few callers in a closed loop reach that rate too, and a wait of 1 ms would cut their throughput several times. |
| Wait when many calls are in progress | Not enough by itself. In `hot-update` most calls are queued, and the one that runs would wait at each of its four steps. |

Chosen: with n ≥ 16 calls in progress, frames wait until there are n²/32 of them or 1 ms has passed. That is "frames = calls" at
32 callers, which cost a closed loop 7 to 12% (12,480-12,752/s against 13,703-14,404), and the timer from about 100. A wait that
gathers fewer than two frames per write suspends waiting for 256 frames. That covers `hot-update`, and a cluster so large that
concurrent calls share no node. Below 16 calls the caller writes at once, on its own goroutine.

A Resolve is a frame like any other, so under load it shares a write. When the client is idle it has its own: no frame would come to carry it.

On the real cluster, at 30,000/s and one run each, the longer wait did not cost one-round reads: 94% against 86%, in an overloaded run.

## Not adopted

- **Coalescing replies.** An agent loop already writes once per iteration. With batched requests those writes were 1.8% of a node's profile.
- **A lower `GOMAXPROCS` for bench.** It saves 25 µs before the longer wait and 8 µs after it, and would cap the rate of wide workloads.
- **A coarser generator.** It saves 7 µs, but turns Poisson arrivals into bursts that favor the system under test.
- **One allocation per decoded message header and body.** 9 allocations became 4 for two replies, and 0.81-0.92 µs became 0.60-0.70.
  That is under 1 µs per transaction. Aliasing the frame saves nothing for a reply of one value, which needs one copy anyway.
- **A cheaper digest.** SHA-256 is 1.7% of the profile.
- **Shared deadline contexts** were kept, since `context.WithDeadline` was 5% of the profile, but their gain is below the spread of these runs.

## Large frames

A reader dropped its buffer after each frame above 32 KiB, and doubled a new one for the next. Raft messages are routinely that large.
With a pool, `BenchmarkReadLargeFrame` takes 3.3 µs instead of 30 for 100 KiB, and 38 µs instead of 466 for 1 MiB (three runs, within 4%).

## What is left

The profile is flat: system calls 11%, allocation 13%, the scheduler 11%, the state machines about 20%, the generator 5%. Most of it is
cache misses, since a transaction passes through three to five cores. At 5,000/s nothing batches, and a transaction costs 320 to 400 µs,
as before.

The final code against the start, alternated at 30,000/s on six shared cores: 96, 78 and 82 µs against 142, 136 and 122. The goal of 50 µs is not met.
Offered 150,000/s on the idle VM, the first coalescing rule delivered 128,000 to 156,000/s, with queues and shedding; the start plus headroom delivered
71,000 to 120,000. The final rule was not run at that rate, and fewer than 32 stripes were not tried on that VM.
