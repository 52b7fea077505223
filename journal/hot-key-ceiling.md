# The ceiling of one key

A key took 1,024 versions divided by their lifetime. With hops of 14 ms, `hot-list` committed 4,088 of 5,000 writes per second on real processes.
A plain limit of 4,096 had been [worse on saturated nodes](small-clients.md), and we had guessed that the rewrite of all versions by each CAS was the cause.

We tried 8,192, [went back to 1,024](#why-the-limit-stayed), and raised it again once we had found [why goodput fell](#why-goodput-fell).

## What grew with the backlog

We profiled the scale model with a plain limit of 8,192: `--workload hot-list --rate 30000 --shards 50 --clients 20 --keys 200000 --warm-up 2s --duration 1s`.
That is 15,000 commits per second, with about 1,700 undecided versions. The agents' Flush took 11.2 s.

| Work | Frequency | CPU time | Change |
|---|---|---|---|
| Refresh of all versions | Each Flush with a Read | 3.2 s | Reads start at intervals of 2 ms per 1,024 versions, and share it |
| Encoding of the record | Each CAS | 0.7 s | CASes start at intervals of at least 3 ms per 1,024 versions |
| Scans of all masks | Each read and fold | About 0.8 s, partly within the first row | An index by name, from 128 versions on |
| Removal from the list of versions | Each Resolve | Under 0.5 s | It moves the shorter side |

So the guess was mostly wrong for a list that is read. With the intervals, both passes visit a bounded number of versions per second, whatever the backlog.
A key with fewer than 1,024 undecided versions, which is all that was possible before, has no interval.

Committed versions that cannot be folded keep the limit of 1,024 for admission, because each change of the key visits them.

**Safety.** The intervals only delay a Read before it fixes its timestamp (R1), or a CAS before it is built (O4). The index yields the same versions in the same order as the scan.
Release 0.4.0 loads a record with any number of versions, and the bound of 20 MiB is unchanged, so no version gate is needed.

**Not built.** A refresh in constant time for the versions whose status key is on the same shard would need a new safety argument for R3. A ReadAt that no refresh covers still visits all versions.

## What the model hid

The model, which has no CPU cost, then committed 14,749 of 15,000 per second with `--hop 14ms`, against 4,259 before, and failed no call. Real processes did not.
Three nodes with 50 shards and 8 clients ran `hot-list` with random IDs behind proxies that add 14 ms, on 13 to 15 cores of an idle machine, three times alternately. Half of the transactions are reads.

| Offered per second | Commits per second, 0.4.0 | 0c9a90c9 | Failed calls, 0.4.0 | 0c9a90c9 |
|---|---|---|---|---|
| 30,000 | 2,860; 4,711; 4,983 | 4,654; 4,928; 4,209 | 33 to 41% | 68 to 83% |
| 80,000 | 1,207; 1,339; 1,651 | 4,138; 5,614; 6,085 | 72 to 78% | 87 to 89% |

The model's status keys are mostly on the list's shard. With random IDs, reads raise their timestamps (R3), and each then visited all versions by itself.
In profiles of the hot node, its second refresh took 28% of the agents' Flush. Without that, its known ticket (N5) took 22%.

- Reads with the same raised timestamp now share the refresh. The clock had reached that timestamp when the first started it, so versions added later commit above it. A reload replaces the versions, and discards the refresh.
- The reads of one Flush share the bound of N5. It stays true for the versions that it has covered. One whose Prepare replies afterwards is acknowledged above flushTs, which caps the shared bound. A load changes flushTs.

## Why the limit stayed

54a39a80 has those two changes, the limit of 8,192 and tickets. Each row ran on 8 or 12 cores, beside the other two, three times alternately.

| Offered per second; IDs | Commits per second, 0.4.0 | 54a39a80 | Failed calls, 0.4.0 | 54a39a80 | Read p50 in ms, 0.4.0 | 54a39a80 |
|---|---|---|---|---|---|---|
| 16,000; random | 3,767; 4,696; 5,058 | 7,936; 7,278; 7,992 | 18 to 27% | 0 | 148 to 158 | 141 to 387 |
| 30,000; random | 3,385; 3,591; 3,772 | 5,222; 6,042; 5,058 | 38 to 42% | 70 to 74% | 168 to 195 | 1,626 to 1,711 |
| 30,000; home | 3,447; 4,426; 5,070 | 9,624; 7,167; 8,989 | 33 to 44% | 61 to 69% | 104 to 156 | 338 to 468 |

The target of 15,000 commits per second is missed. The higher limit always commits more, but under overload most reads fail too. Probably the low limit refuses writes before the node saturates.
So the default is 1,024 again, at which the intervals apply only to a full key. We did not measure that final state. The next step is a limit that rises only while the node reports no queueing.

## Why goodput fell

That next step was not needed. Profiles and counters of a saturated hot node showed two causes.

**A read cost more the slower the key was.** Four passes visited the writes since the read's timestamp, or within one commit latency: the state, the difference (V2), the origin and the known ticket (N5).
They took 44% of the node's CPU time. A read that gave up its optional refresh (R1) also copied the list of all undecided versions, and each ReadAt visited them.

| Work | Change |
|---|---|
| Origin of a state | Each undo record has the maximum of itself and its predecessors |
| Known ticket | Each has the minimum of itself and its successors |
| State and difference of named fields | A log of 32 records gets an index by name |
| State of a key with puts | It starts from the first put above the timestamp |
| Skipped versions | The reads of one refresh share one copy |
| Refresh of a ReadAt | From 128 versions on, it shares one at a later timestamp. The clock had reached that when it started, so it covers every version that can commit below. |

**No client saw the queue.** With the passes gone, 18,000 offered transactions per second on four cores still had medians of 2.6 and 3.3 s. A shard reported the latency of its store requests, whose results
pass the agent's runnable tasks. So the windows stayed open, and 26,000 ReadAts arrived after their history had been trimmed. A shard now also reports the wait of its oldest runnable task, times the three waits of a request.

These runs had 50 shards, 8 clients, random IDs, two keys per commit, proxies of 14 ms and 16 cores of an idle machine, beside another run. Each lasted 5 s after 3 s of warm-up, so a rate above the offered one is the warm-up's backlog.
As many reads as commits succeeded, except in the first row, where all did. No run had a violation.

| Limit; nodes | Offered commits per second | Commits per second | Commit p50, ms | Read p50, ms |
|---|---|---|---|---|
| 1,024; 6 | 15,000 | 5,953; 6,138; 6,355 | 341; 347; 342 | 136; 134; 134 |
| 8,192; 3 | 15,000 | 15,702; 15,674; 15,065 | 213; 230; 189 | 224; 234; 165 |
| 8,192; 6 | 15,000 | 13,554; 14,498; 14,839 | 448; 692; 188 | 384; 696; 172 |
| 8,192; 6 | 22,500 | 13,221; 15,790; 16,015 | 348; 482; 1,121 | 390; 455; 1,223 |
| 8,192; 6 | 45,000 | 11,619; 14,660; 15,717 | 441; 333; 355 | 519; 431; 416 |

The first run of each row was on a machine that waited for its host, and refused calls even at 15,000. Three times the capacity leaves 86 to 98% of the best rate of the same repetition.
The limit is now the hot agent's one core. A quarter of its time goes to the 1% of reads that fetch the whole list, which still revert each write since their timestamp.

## A list at its size limit

Each commit deleted the oldest of 100,000 fields and added one. The key's totals counted gross growth, so each Prepare ran the exact check of C4 several times, and that applies every version to a copy of the item.

Near a limit, a write that overlaps no version is now counted by its net growth on the base, and at least 0.

- While no other version overlaps it, nothing changes its names in the base. So its growth is exact under every outcome and order of the others.
- A write that overlaps it is counted by its gross growth, which bounds what it adds before or after that version. So the totals are still a bound when that write is checked.
- That write may be folded first and change the base. Adding it therefore returns the versions that it overlaps to their gross growth.

With 256 callers on three nodes, in three alternating runs, a commit took 2.8 to 3.6 ms of CPU before, and takes 0.18 to 0.28 ms now. That is 0.9 to 1.1 times the cost with 90,000 fields, instead of 16 to 17.
None of 4,000 commits is refused now, against 35 to 39.

The exact check remains for writes that the totals refuse. So a full list still costs in proportion to its backlog while its writes overlap or are refused, and just after a takeover.
