# Conditions on a field that is written often

## Problem

On 400 machines, 0.1% of `boards` failed from 70,000 transactions/s on, on the access lists of the four contractor boards
([scaling.md](scaling.md#bottlenecks)). At 300,000/s each contractor's field gets 175 blind writes and 73 conditions per second.

The workload is unchanged. Its definition requires the contractor case and limits a key to one transaction in 60; it gives neither
the number of such boards nor their share. Each of the four access lists is in about one transaction in 500.

## What serialized

Writes never waited for writes, nor conditions for conditions. But a Prepare also waited for every conflicting Prepare that had *queued* before it.
So the queue was a reader-writer lock in arrival order, and each change between conditions and writes cost a commit latency. With random
arrivals, 41 writes and 17 conditions make 24 changes per second, and 175 and 73 make 103. A latency of 41 ms allows about 25, or some more where the condition is false.

Nothing was aborted. Prepares waited for 2 s, failed as blocked, and rejoined the queue until their deadline.

## Change

A Prepare that no version and no evaluated condition blocks may overtake the conflicting waiters (C3). The first to overtake a waiter fixes who else may: those
queued at that moment. So all waiting conditions run together, then all waiting writes, and the rate no longer matters.

`go test ./internal/verify/simulation -run ContendedField -v` offers one such field for 10 s in a latency model, where an uncontended commit takes 37 ms.
The other rates need an edit of its list. Cells are commit p50 and p99 in ms, of these transactions only.

| Rate of `boards` | Arrival order | Batches |
|---|---|---|
| 30,000 | 38, 81 | 38, 94 |
| 70,000 | 49, 134 | 44, 118 |
| 100,000 | 63, 280 | 48, 122 |
| 300,000 | 83% failed | 55, 127 |
| 1,000,000 | 97% failed | 64, 147 |

On real processes, with a temporary patch that delayed each CAS by 15 ms on average and gave one field those 175 writes and 73 conditions per second
(`boards` at 3,000/s for 10 s, three nodes, busy machine, one checked run each): 11% failed before, with the errors of the large run, and none after, with a commit p99 of 140 ms.
On 21 separate machines at the same absolute rates, one transaction of 283,000 failed. On 102 machines, none of the 18 failures among
22.9 million transactions concerned an access list ([scaling.md](scaling.md), run N).

Two details came from the model:

- **A false condition ended its batch**, because the write behind it ran before the next condition. Waking the conditions first lowered the p50 at 300,000/s from 64 to 58 ms.
- **A blocker that gets no Resolve**, such as a late duplicate of a Prepare, stalls the field until it is aborted after 16 commit latencies. A waiter now asks about it after 4.
  In a first model that reordered messages, that lowered the p99 at 300,000/s from 421 to 125 ms, but not at 1,000,000/s.

## Safety

The order of the waiters was never part of the argument. Take a condition C and an overlapping write W of another attempt, at one agent:

- *W's version is added first.* C is not evaluated until W is decided. If W committed, C sees it, and C's minCommitTs is above the clock, which has observed W's commitTs.
- *C is evaluated first.* W's version is not added until C is decided or the clock has passed C's maxCommitTs. Either way W's minCommitTs is above any commitTs of C.

Both checks and their effects are one step of the agent. A successor starts above the ceiling, which covers maxCommitTs (O2).

The old code skipped the guards of *later* waiters, which was right only because none could be evaluated early. A write now checks every evaluated guard;
the mutation `C3.overtakingGuard` restores the skip and fails at seed 26. A waiter waits only for earlier waiters and for attempts that have executed, so there is no new cycle.
It is overtaken by a finite set, so it cannot starve (`C3.boundedOvertaking`).

## Not built

| Idea | Why not |
|---|---|
| Order the write after the condition by timestamp, without waiting | A commitTs is chosen at the commit, so only maxCommitTs bounds the condition, 400 ms ahead. The write would move its status shard's clock there. Clocks spread (T1), and each such jump would expire every guard in the cluster. With a bound of two commit latencies, 50 jumps per second would still make the clocks run five times too fast. |
| Store the write's version during the wait, and delay only its reply | It would save one CAS of the four in a cycle. A reloaded version would then block the conditions that it waits for. |
| Fail a false condition at once, by a read | Half of these conditions are true, so the field would alternate as before. |

## Limit

An abandoned commit on the field stalls it for 16 commit latencies. With 2.5 times the model's latencies, 1% of them six times longer again, and one commit
in 500 of the field abandoned, the field at 300,000/s had a p50 of 373 ms, a p99 of 2.1 s, and 5 failures in 15,067.
