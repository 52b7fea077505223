# One lock queue per key

## Problem

Conflicting transactions waited for timers. Two read-modify-writes of the same keys each prepared first on some shards, and stayed deadlocked until the
older one aborted the other after four commit latencies. Three mechanisms ordered waiters: Prepares by arrival, reservations ("turns") by ID, and
"wide turns" by shard. A wait that crossed two of them had no order at all. Transfers among 10 accounts queued for seconds at 300/s, and a closure of 200 ms outlasted every turn.

Later entries continue this one: the [hand-over](lock-hand-over.md), [wide closures](lock-inheritance.md) and [overload](lock-overload.md).

## Results

The [workloads](../docs/internals/verification.md#contention) ran on three nodes of an otherwise idle 32-core VM, three times each, alternating. Cells are ranges. *Before* is 6395bc0, which also lacks the
rules for real-time order. *After* is 9b7af55, and 85720cc in the last two rows.

| Workload | Before | After |
|---|---|---|
| `paired-updates`, p99 | 20.5 to 24.6 ms | 9.6 to 10.0 ms; a single one has 4.8 to 5.0 |
| `paired-submissions`, p90 | 14.3 to 20.1 ms | 4.8 to 5.5 ms; a single one has 3.4 to 3.5 |
| `lists` | 47 to 96/s | 1,018 to 1,161/s |
| `hot-update` | 341 to 403/s | 400 to 440/s |
| `quota` | | 11,051 to 12,671/s |
| `transfers --workers 8` | 528 to 592/s | 645 to 704/s; 532 to 620 on the VM of the next row |
| `transfers --rates 3000`, for 3 s with a timeout of 5 s before, and for 10 s after | 187 to 242/s, p50 4.5 to 4.7 s, drained in 4.6 to 4.9 s | 548 to 571/s, p50 30 ms, p99 335 to 354 ms, drained in 30 to 33 ms |
| `slow-closure` | No commit until the other updates stopped (one run on a busy machine) | 2 runs |

On six separate machines of two cores, one run each, before and after the change: `paired-updates` had a p99 of 75 and 48 ms (single: 25 and 27), `paired-submissions` a p90 of 88 and 16 ms, `lists` 20 and 364/s,
and `transfers --rates 3000` 36 and 164/s. `quota` reached 7,213/s. A later run of 85720cc there was slower throughout, also without conflicts: 64 ms (single: 28), 25 ms, 206/s, 120/s and 6,156/s.

**Missed.** The target for `hot-update` was 75% of PostgreSQL with a row lock and quorum commit. `benchmarks/compare --workloads hot-update` gave 306 to 387/s against 640 to 710/s, which is 43 to 60%
by pairs. On a shared machine, 58b5e73 had 57 to 64%. Waits under overload were to stay within 250 ms, and do so only once the overload is detected.

**Cost.** `boards` at 40,000/s took 296 to 360 µs of storage CPU per transaction, against 265 to 335 for the parent commit, on a noisy host. Its commit p99 did not improve there: 54 to 202 ms against 42 to 112.
Three simultaneous pairs at 5,000/s differed in CPU by 0%, +5% and 0%. The agent's `BenchmarkCards` makes as many allocations as before, of 3% more bytes. Closures of 1,000 keys with 32 callers of the library fell
from 184 to 133 transactions/s, and with 8 callers rose from 201 to 226 (one run each, busy machine).

## Design

Each key has one queue, ordered by the start time of the call ([Q1 to Q7](../docs/internals/protocol/locks.md)). A lock is a read footprint and a write footprint, so conditions,
writes and shared and exclusive reservations need one conflict test. A Prepare that meets no conflict never enters the queue.

### Breaking deadlocks

| Option | Verdict |
|---|---|
| The older waiter aborts the holder by a status CAS | Not built. It adds a query and a CAS to the winner's latency, and aborts holders that are not deadlocked. |
| The younger waiter always retracts (wait-die) | Used only for a closure whose read is being overwritten, since it would fail anyway (Q3). For plain writes, nearly every wait would rewrite all their keys. |
| The agent tells the holder's writer, which retracts only if it also waits for an older transaction | Chosen. It costs two notifications and no CAS. |

`TestConflictsNeedNoTimeout` sets every timeout above the calls' deadline, and 1,200 mixed transactions on 8 keys still commit, each within 100 simulated ms.

The ID was the first candidate for the priority. But an application may create it minutes before the call, for example in a form. A stream of such
calls would preempt a slow closure forever.

Two submissions of one ID needed no rule. At most one attempt commits, so their locks do not conflict (C3).

### Overload

A limit on the waiting time alone would refuse a program that starts 1,000 increments at once, which worked before. So the agent looks for sustained growth,
with a cumulative sum. The rows are transfers among 10 accounts in the latency model, with commits of about 4 ms, from second 2 to 5 of the load. Eight workers reach 494/s there.

| Version | 3,000/s offered: commits/s, p99 | 20,000/s offered |
|---|---|---|
| Growth of the queue's length; admit 100 ms of work | 267, 1,404 ms | 348, 4,779 ms |
| Also count the waiters that leave without a grant (measured together with the adopted check below) | 371, 143 ms | 346, 166 ms |
| Admit 25 ms | 524, 57 ms | 513, 55 ms |

In the first version, the keys that detected overload first stopped the growth on the others, whose queues then stayed long. A short queue also raises the goodput:
it admits the transfers of which both accounts are nearly free. In a long queue, a transfer holds one account while it waits for the other, and 256 workers reach only 413/s.

Detection is slow near the capacity. At 600/s, the same interval had a p99 of 872 ms. A lower threshold would mistake the random walk of a closed loop over several keys for overload.

At 30,000/s, 50 times the capacity, real processes fell to 195 to 240/s on the idle VM, and to as little as 24/s on a busy one. Thousands of calls queue on each key before the overload is detected, which exposed four faults:

- Each change of a key visited all its waiters. Now a lock wakes only its successors.
- The transfers that one key refused looked like readers to their other key, which then released its whole queue.
- A client that was short of CPU let leases expire, was taken for dead, and had to repeat all its reads.
- The shard answered every refusal. A client now refuses calls for that key itself, for half a hold time. On separate machines at 15,000/s, that raised the goodput from 68% to 101% of the rate of 8 workers.

The first three were not measured separately. With all four fixed, the busy machine gave 343 to 414/s in four runs of 6 s, against 518/s for 8 workers.

### Shapes that it was not designed for

On separate machines the worst were `updates-among-writes` and `read-mostly`. The model reproduced both, with commits of about 13 ms. In the first, 50 closures and 2,000 plain commits per second write the same three keys.

| Version | Closures/s | Plain commits/s, p99 | Attempts that yielded |
|---|---|---|---|
| First (3596bd4) | 26 | 1,055, 1,798 ms | 7,280 |
| A writer that is wounded just as its wait ends asks its other shards again | 40 | 1,667, 545 ms | 341 |
| And plain commits overtake all but the next reservation | 26 | 2,002, 122 ms | 1,339 |

Nearly every write had yielded on a report of a wait that was already over. The last step is a trade-off, which we decided for the far more numerous writes: the removal of a member should not wait for a queue of closures.

In `read-mostly`, each update made three readers take the lock exclusively. Trying only one, after every eighth update, lowered the readers' median from 150 to 21 ms.

## What failed

- **Preempted locks inflated the hold time.** A burst of 100 closures was refused in part, because a few locks that older transactions had overtaken counted with their whole lease. They are no samples now.
- **Waiting plain writes counted as growth.** `updates-among-writes` had 7 refusals at 50 closures/s. Only exclusive reservations count now.
- **A stall counted as overload.** With `hot-update` at 80/s under `--faults all`, 19% of the calls were refused. Ignoring growth without a grant left 11%, after an outage of 4 s with a timeout of 5 s.
  The old turns refused none, at about the same goodput (69/s against 71; one run each). On 58b5e73 the same seed had 6 failures, at 79/s.
- **A closure's bound could fail on an outdated read.** A review by a model found it: the closure reads the limit 10, another transaction raises the limit and the counter, and the bound
  fails although it holds in both serial orders. Such a closure now runs again, with the counter in its snapshot. The simulator checks that.

## Pages

A page commits with a digest of its range. It also tells the closure whether more entries follow, so the commit requires that the next entry still exists. Validating the gap up to that entry, as
next-key locking does, would conflict with insertions that the page cannot see. The item's version is no longer validated, so the closure does not get it.

## Bounded counters

This is the escrow method. A guard holds the distance from the counter to each bound, less every addition that may be ordered before its own. It never gets slack back from an abort.
That is conservative for one commit latency, and it keeps the argument short: each write that can precede the commit was committed at the evaluation, was undecided then, or was charged later.

A validation (V4) reuses the first evaluation. A new one would always see newer additions, and a commit on two busy counters would never finish validating.

## The lock hand-over

A read that has waited for a lock adopts the ownership check of the previous holder's CAS (O7). In the model that raised one hot key from 253 to 281 commits/s.
What remains is the Prepare CAS and the commit CAS in series. The next closure could start earlier only by seeing uncommitted data.
