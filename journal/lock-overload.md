# Detecting the overload of a key sooner

## Problem

Transfers among 10 accounts were to wait at most 250 ms at any offered rate, with 80% of the best goodput. The [first detector](lock-queue.md#overload) needed a growth of 100 calls over 0.5 s.
At 30,000/s the goodput was 50 to 72% of that of 8 workers.

The [results](lock-hand-over.md#results) on real processes are with those of the other workloads. A plain limit on the wait would meet the target. But it would refuse a program that starts 1,000 increments at once, 16 callers of a slow closure, and the backlog of every failover.

## The detector

The rows are from the latency model, where 8 workers reach 500/s. A cell has the longest wait of any call in 4 s, including the onset. The last column is for closed loops of 40 s.

| Growth that counts as overload | 600/s | 1,000/s | 3,000/s | Closed loops with refusals |
|---|---|---|---|---|
| 100 calls over 500 ms (before) | 938 ms | 526 ms | 459 ms | None in 15 s |
| 100 calls over 150 ms | 678 | 468 | 247 | None in 15 s |
| 72 calls over 180 ms | 513 | 358 | 240 | 1,000 workers |
| 48 calls | 336 | 275 | 243 | 256 and 1,000 |
| 30 calls | 228 | 194 | 243 | 256 and 1,000 |
| 24 calls plus half the queue, over 150 ms (chosen) | 328 | 243 | 248 | None |

With a fixed number of callers on several keys, each queue is a random walk whose steps grow with its length. So the threshold is relative. Just above the capacity, 250 ms is a queue of 28 calls, and no test at one key can tell that from such a walk.

## What failed

- **A burst looked like growth.** 2,048 callers that start together reach the queue over 300 ms, because each first fails a run without locks. Ignoring calls that are old on arrival cured that, but a
  saturated client makes every call old, and 30,000/s then went undetected for seconds. Now an interval counts only if the start times in the queue have advanced.
- **Only long queues were overloaded.** The keys that detected it first kept the others just below the limit, and the goodput fell to 421/s. A key that loses waiters to other keys now counts as long.
- **A busy client was taken for dead.** At 30,000/s, one of two runs on real processes collapsed for 3 s. A trace showed that every lock lasted exactly one lease. After two expired leases the agent failed all the client's
  waiting reads (Q7). Those kept their other account while they backed off, so that lease expired too. Any message from the client now clears the suspicion, and four of four runs had no collapse.
- **The client's own refusals ended too soon.** After each pause, all calls passed until the next refusal arrived. The client now admits one call per interval. In the model at 30,000/s, the agents refuse 12,700 calls instead of 32,000.

## Under faults

`jubilee bench --workload hot-update --keys 2000 --storage-nodes 3 --seed 7 --rate 80 --duration 40s --faults all` failed 41 and 43% of its calls, against 48 and 39% before these changes, with no violation. The machine was busy.
In the second pair, over 90% of the failures were refusals by the key's queue. I did not find out which of the faults cause them.
