# Small calls beside heavy callers

## Problem

After [flow-control.md](flow-control.md#large-calls-beside-small-ones), writers of 15 MiB still raised the p99 of small calls 9 to 18 times. The target is 5 times, with a heavy goodput that stays level as callers are added.
Large work also had four separate queues, and a read whose reply had to wait ran twice.

## The measurement had three defects

- Small and large calls came from one process, whose long copies delayed the small ones before they were sent. Large calls now have their own.
- Every large value was the same repeated byte, so followers received small deltas. The values are now random.
- On these VMs the first touch of a page is slow: tasks that copy 1 MiB took 10 to 60 ms while a heap grew, and page faults were half of one profile. A phase now lets the heaps grow first, and the VM's memory is touched once before a run.

## Where a small call waited

I logged each task of the event loops that took over 2 ms, and profiled the processes.

| Cause | Evidence | Change |
|---|---|---|
| The log was never idle | Long syncs took about 80% of each node's time. The window of 2 MiB was refilled at once, so small entries kept following large ones. | Beside small requests, the window is 1 MiB, and an answered Prepare stays in it for twice its duration. |
| A small write followed all values of a Prepare through each stage | Propose, encode, receive and sync each had tasks of about 3 ms. On tmpfs the p99 was still 21 to 23 ms. | A shard writes large records one batch at a time, and never in a batch with small ones. That includes deferred rewrites. |
| A client encoded a large Prepare under the locks of its stripe and its connection | From the code; not measured by itself | The node's reply encoder moved into the transport, and serves both directions. |
| Small messages followed large ones in the socket buffers | Not measured by itself | A connection that also has small messages pauses after each large one. |
| A coordinator transferred large replies only to drop them | 16 readers got a quarter less goodput than 4 | It remembers the sizes of the items of large replies, and such a read waits before it runs. |

The collector was not a cause: in the traced cycles its pauses were about 1 ms or less, apart from two of 6 and 10 ms in a coordinator.

## Each step

Through the library on an idle 32-core VM, with 500 small calls per second, whose p99 alone is 4 to 5 ms. The three nodes share one disk of 1.2 GB/s. Ranges are over the measured phases of one to three runs.

| | Small p50, ms | Small p99, ms | Commits of 15 MiB per second |
|---|---|---|---|
| 76ff07d | 11-17 | 44-63 | 19-24 |
| The pauses and the transport's queue, 0a7ff4b | 4-5 | 23-30 | 10-11 |
| **And one large batch per shard, b67adce** | 3.4-4.6 | 15-22 | 8-10 |
| The same with pauses of once the duration | 5-6 | 20-23 | 10-12 |

These were tried on the second row, one run each, and did not help:

| Variant | Small p99, ms | Commits per second |
|---|---|---|
| Pauses of four times the duration | 20-25 | 6-7 |
| Log segments of 128 MiB instead of 16 | 33-41 | 8-9 |
| Flushes that never stop pausing | 31-33 | 8-9 |
| Cycles that always overlap | 25-33 | 9-10 |

**A wrong guess: a smaller window is enough.** On shared cores, one Prepare at a time without a pause gave 90 to 139 ms, against 81 to 101 with the window of 2 MiB. With the pause it gave 27 to 37.

**The cost.** Beside small calls, large commits get about 40% of their earlier goodput. Without small calls nothing pauses, but a shard's records of 256 KiB or more still take one round of replication per MiB. That case was not measured.

## One copy of each rule

`base/bulk` has the size of a large message, the pause, the queue timeout and the limiter that the client and the coordinator share. The transport has the one queue of large messages. The node's queue of Prepares stays, because it orders by
transaction age. A large message of an `Execute` stream now waits like any upload. A read still runs twice if its reply has to wait and the coordinator did not expect its size, as at the first read of an item.

**A bug that I introduced.** `Commit` let its messages refer to the caller's values, since they were encoded before `Send` returned. A large Prepare was now encoded later, possibly after `Commit` had returned. Reading the change found it, and no test had.
19fc02a copies the values of any request above 8 KiB.

## Results

`PHASE=1500ms benchmarks/overload.sh ./jubilee ./apiload heavy-commits VIA`, or `heavy-reads`, at cbd500f with that copy. Ranges are over the phases with 1, 4 and 32 writers, or 1, 4 and 16 readers. A phase has only 750 small calls.

| Heavy callers | Runs | Small p99 alone, ms | Beside them, ms | Times | Heavy calls per second |
|---|---|---|---|---|---|
| Writers, library | 3 | 4.0-5.1 | 15-22 | 3.2-4.3 | 8-10 |
| Writers, unary gRPC | 3 | 4.6-5.5 | 20-23 | 4.0-4.5 | 7-10 |
| Writers, `Execute` | 1 | 5.1 | 23-25 | 4.6-4.9 | 7-9 |
| Writers, JSON | 3 | 5.1-5.3 | 20-26 | 3.9-**5.1** | 7-10 |
| Readers, library | 1 | 4.3 | 12-16 | 2.9-3.7 | 24-26 |
| Readers, unary gRPC, 76ff07d | 3 | 4.7-5.7 | 46-83 | 8-16 | 7-12 |
| Readers, unary gRPC | 3 | 4.8-7.9 | 18-27 | 2.8-5.0 | 8-11 |
| Readers, `Execute` | 1 | 4.8 | 18-22 | 3.8-4.6 | 8-10 |
| Readers, JSON | 3 | 5.0-5.3 | 23-44 | 4.5-**8.6** | 5-8 |

The target is met except through JSON. In the phase in which the heaps grow, the p99 was up to 35 ms. In that phase 16 readers also completed only 0 to 2 reads per second through a coordinator, against 5 to 7 before. The likely cause is that their first reads run twice, and all start together.
Heavy callers with many small keys or entries were not measured.
