# The classic design on the same store

Jubilee's agents and chains of tentative versions must earn their complexity against clients that CAS the store directly. That
needs a strong opponent. Unless stated, figures are single runs on 8 server cores of a VM at a load average of 35 to 77.

## Result

One run each on an otherwise idle 32-core VM, with `compare --duration 2s`, so with closed loops of only 1 s. All were checked.

| workload | design | 32 in progress | 256 | 2,048 | commit p99 at 2,048 | per core |
|---|---|---|---|---|---|---|
| `boards` | Jubilee | 6,267/s | 17,935/s | 34,300/s | 170 ms | 2,488 |
| | classic | 5,619/s | 8,856/s | 16,331/s | 2,074 ms | 1,287 |
| `boards`, 300 orphans/s | Jubilee | 7,069/s | 28,557/s | 40,543/s | 160 ms | 2,874 |
| | classic | 5,645/s | 8,479/s | 16,624/s | 2,112 ms | 1,482 |
| `hot-list` | Jubilee | 7,139/s | 30,539/s | 43,075/s | 122 ms | 4,488 |
| | classic | 616/s | 669/s | 670/s | 5,005 ms | 172 |

The classic `boards` figure at 2,048 is too high: its p99 exceeds the window, so the changes of the hot list were still piling up
while the rest passed them. Its open loop reached 4,364/s within the limits, and missed them at 6,227/s.

**Where it wins or ties.** Orphans do not lower its throughput: few are on hot keys, they expire in 25 ms, and reads ignore them. At a
fixed 2,000/s on the busy machine, two runs each, it used about the same CPU (377 and 325 per core, against 415 and 319), and its
commit and read p99 were 39/18 and 30/15 ms, against 46/31 and 19/11 ms. With orphans they were 62/28 and 33/14 ms, against
165/103 and 30/17 ms. Jubilee's advantage is under contention and at high load, not on an idle system.

## An order for the checker

1. *A timestamp once all keys are locked, before the status CAS.* Sound only if reads wait for locks. A read that passes an undecided
   lock can see a later timestamp without the earlier one. Waiting would make every orphan block readers.
2. *A number when the process first learns of the commit* (chosen). That is after every read that saw "undecided", and before any use
   of the writes. It costs a map entry, is not stored, and the protocol never reads it.

Passing locks has a price: a key that is only in a condition must be locked too. Otherwise a removal can commit after the validation,
and a reader can see the removal without the commit that must precede it.

## Contention

The first version retried independently, and `hot-list` collapsed:

| retries | 4 in progress | 32 | 256 |
|---|---|---|---|
| backoff up to 2, 8, 32, 128 ms | 224, 143, 248, 271/s | 120, 92, 142, 118/s | 48, 20, 53, 30/s |
| one queue per contended key | 550/s | 499/s | 502/s |

Wrong guess: a longer backoff would fix it. The likely cause is that every waiter that reads the key as free sends the whole list through
the Raft log, and the key keeps looking free while that backlog drains. On `boards` the queue made no difference beyond the noise.
With 1,024 in progress one of two runs still fell to 51/s: a writer that only ever saw mismatches, and never a lock, did not join the
queue. A second mismatch now counts as a conflict (542/s, one run).

Expiry, on `boards` with 300 orphans/s:

| expiry | 8 ms | 16 ms | 32 ms | 100 ms |
|---|---|---|---|---|
| commit p99 at 1,500/s offered | 71 ms | 139 ms | 36 ms | 168 ms |
| 64 in progress | 1,938/s | 1,764/s | 2,440/s | 2,404/s |

Short expiries abort live writers and long ones block hot keys, so the default stays 25 ms. The backoff limit of 8 ms had no clear
effect. Client write coalescing was added for parity with Jubilee's client, and not measured by itself.

## Can the tests fail?

Five mutations were tried. The checked load found three: ignoring a lock, ignoring an abort, and not numbering a commit that a reader
discovers. It missed both that weaken read validation, probably because one collection is much shorter than a commit.
`TestReadValidation` now places commits between the single reads, and finds both.
