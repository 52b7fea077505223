# Wide closures and priority inheritance

## Problem

With the [lock queue](lock-queue.md), `boards` with 1,000 keys per transaction and 32 callers fell from 184 to 133 transactions/s. A profile showed no expensive function. The path counts showed the cause:
1.23 million aborted versions beside 804 commits, so more writes were retracted than committed.

A blind write reaches 15 shards at about the same time as the reserving read of an older closure, and arrives first on only some. It is then wounded on those and waits on the others, so it yields (Q2).
Its next attempt meets the next closure. Each closure also wasted a first run, whose Prepares wounded more writes.

## Options

The model has 32 callers, of which 10% run closures, with 200 of 800 keys each and commits of about 20 ms. It has no CPU cost, so its rate shows only the waits. The real runs alternated on a busy machine, in four loops of 3 s.

| Version | Model: commits in 4 s | Aborted versions per written key | Real processes, per second |
|---|---|---|---|
| e4c8eb3 | | | 120, 59, 109, 27 |
| The lock queue | 487 | 2.48 | 99, 87, 59, 55 |
| Inheritance (Q8) | 553 | 0.15 | |
| And a closure's Prepare fails at once behind a blind write (Q3) | 462 | 0.07 | 173, 160, 117, 148 |
| And nothing overtakes a read of several keys (rejected) | 374 | 0.13 | 129, 161, 197, 149 |
| Or instead: a request is overtaken by one batch, not each of its locks (Q1) | 433 | 0.10 | 53, 99, 132, 209 |
| And a first run locks all its keys on a shard if one is contended (Q5; chosen) | 739 | 0.01 | 258, 161, 215, 296 |

On an idle machine, the final version has [257 to 448/s against 175 to 209](lock-hand-over.md#results) for e4c8eb3.

The last step harms narrow closures. With 10 of 200 keys, it lowered the commits from 1,053 to 743: a closure locked its keys on some shards, queued there, and still lost a key on another.
So it applies from 16 keys on a shard. With fewer, the model is up to 15% slower than before (1,065 commits against 1,238), at a sixth of the aborted versions.

## Why inheritance ends every deadlock

Locks affect only progress. A write never passes a guard or a version, so C3 is unchanged.

Take a cycle of waits, and its youngest transaction Y. Its predecessor is older. If that is a Prepare, a later read, or waits for a guard, Y is wounded and yields as before. Otherwise it is a first read R, and Y has R's priority.
Y waits for some older X, and there are three cases:

- X is not older than R, and Y waits for its lock in the queue. Y passes that lock.
- X is not older than R, and Y waits for its guard or version. The agent reports both a wait and a wound, and Y yields.
- X is older than R. Replace the two waits by one of R for X, which is an ordinary wait of a younger for an older transaction. The cycle is now shorter, and the argument repeats. A waiting read is
  never the youngest of a cycle, since no older transaction waits for a reservation.

R loses nothing. It waits for Y's version, so its snapshot is above Y's commit, and R4 repeats the read of each shard where Y passed it. That is why a later read of a run, and a wait for a guard, pass no priority:
there the oldest transaction could lose to a stream of younger ones. A lost notification is sent again with the next report, and Q7 covers the rest.

`TestConflictsNeedNoTimeout` fails without the notification, and without the second case.
