# The ceiling of one key

A key took 1,024 versions divided by their lifetime. With hops of 14 ms, `hot-list` committed 4,088 of 5,000 writes per second on real processes.
A plain limit of 4,096 had been [worse on saturated nodes](small-clients.md), and we had guessed that the rewrite of all versions by each CAS was the cause.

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

## A list at its size limit

Each commit deleted the oldest of 100,000 fields and added one. The key's totals counted gross growth, so each Prepare ran the exact check of C4 several times, and that applies every version to a copy of the item.

Near a limit, a write that overlaps no version is now counted by its net growth on the base, and at least 0.

- While no other version overlaps it, nothing changes its names in the base. So its growth is exact under every outcome and order of the others.
- A write that overlaps it is counted by its gross growth, which bounds what it adds before or after that version. So the totals are still a bound when that write is checked.
- That write may be folded first and change the base. Adding it therefore returns the versions that it overlaps to their gross growth.

The exact check remains for writes that the totals refuse. So a full list still costs in proportion to its backlog while its writes overlap or are refused, and just after a takeover.
