# One memory pool per node

## Problem

Nine queues of a node each had a limit of their own, in four packages, and [their sum exceeded its memory](bug-large-requests-exceed-memory.md). Two of them also implemented the same rule of equal shares.

## Design

`memory.Pool` has one table. Each class has a minimum, and borrows up to its maximum from a shared eighth of the budget. A class below its minimum touches no shared counter.
The pool only counts. What happens at the limit stays with each class, since a frame is dropped, a load waits and a request is refused.

| Option | Assessment |
|---|---|
| A queue of waiters in the pool, oldest first | Not built. Agents have no goroutine that could block, and only loads wait while they hold memory. |
| The coordinator's budget in the same table | Not done. It is another process, already has one total, and its limit is a documented flag. |
| A client's replies | They use a `Quota` with a fixed limit, since the application owns that process's memory. |

## Measurements

Three nodes with `GOMEMLIMIT=384MiB` on four cores of a busy host. After reads of 60 lists of 90,000 members, 8 callers committed 15 values of 1 MB each, for three to five phases of 10 s. Each row is one run, unless it lists several.

| Build | Peak resident MiB | Commits per phase |
|---|---|---|
| Before | 498; 533; 476 | 11 to 24 |
| The pool alone | 460; 536; 535 | 15 to 21 |
| Also, an unused item that exceeds its shard's cache is evicted while other classes borrow | 492 | **30, then 0 to 3** |
| Also, large Prepares wait while the store is full, and their queue keeps its former size | **455**; 444 | 36 to 41; 17 to 35 with refusals, at a host load above 100 |

**Wrong guess: the limits' sum was the cause.** Heap profiles above 440 MiB had little in any queue that had a limit. They showed two other causes:

- Each shard kept one list beyond its cache, 75 MiB in all.
- A large Prepare counts as active for at most 250 ms, so a slow store got more of them. One node held 94 MiB of encoded records, 72 of operations and 54 of old values.

With a minimum of 8 MiB for the waiting Prepares, one client's two commits were refused on some shards after others had written. That probably caused the collapse in the third row.

## Not reached

- The pool is no bound on the heap. Merges and the copies of a value have limits of their own. [Receive buffers](bug-concurrent-uploads-exceed-memory.md) and [log tails](bug-log-tails-exceed-memory.md) joined it later.
- Eight concurrent reads of 60 MB are still nearly all refused by such nodes.
- The load budget keeps its reserve, and the client its limiter of large commits.
