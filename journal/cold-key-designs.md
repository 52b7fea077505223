# Rejected designs for cold keys

## Problem

With data at ten times the memory, a commit wrote 54 KB against a target of 25. [Sorted runs](sorted-runs.md#not-built) had rejected three designs by calculation alone.
Each of them, and two more, is now a commit that the next one reverts. [large-data.md](large-data.md#method) has the machines. The load is 750 transactions/s per node unless stated.

## Where the bytes go

These are counters in the writers of the three nodes, over 21 minutes. The remainder is the difference to the disks' own counters.

| Part | KB per commit | Least possible |
|---|---|---|
| Log frames | 13.3 | 10.5, the new values on three replicas |
| Remainder: the last page of each sync is written again; zero filling; file system metadata | 11.3 | About 1 |
| Flushes | 9.4 | 0, if the log were the value store |
| Merges | 13.9 | 11.6, to rewrite 15.7 GB per node once an hour |

Those bounds add up to 23 KB, with nothing for keys, intent and status records, or an index. With the present log frames they give 26. So I did not build a log that is also the value store.

## Value separation (`d2463dd`)

A record of 256 B or more goes to a value file, and its run holds a pointer. A merge of all runs rewrites the value files that are less than half in use, and a purge all that have any garbage.
The commit has a test that drives the real merger for 8 to 72 simulated hours, with three shards of 16,000 keys and the write rate scaled to the size. Its keys repeat more often than real ones,
and its three shards purge earlier than fifteen would, so only the comparison counts.

| Data per node | Purge interval | Bytes written per applied byte, without; with | Disk space over live size | Reads per miss |
|---|---|---|---|---|
| 15.7 GB | 1 h | 2.37; 2.49 | 1.28; 1.21 | 1.01; 1.82 |
| 15.7 GB | 24 h | 2.07; 1.58 | 1.42; 1.51 | 1.01; 1.80 |
| 161 GB | 1 h | 15.8; 15.8 | 1.03; 0.98 | 1.00; 1.80 |
| 161 GB | 24 h | 3.00; 2.05 | 1.40; 1.45 | 1.01; 1.81 |

**At the default interval it saves nothing,** because the purge rewrites every value file. With a daily purge it saves a quarter to a third of the engine's writes, for 80% more reads: the
runs of pointers are about a tenth of the data, which is all of the memory.

The run on the cluster is **not a steady state**. After 150 s of purging, only 2 to 5 of each node's 15 shards were converted, besides the new writes. It made 5.2 disk reads per transaction instead of 3.9.
It also did 11,951 of 12,000 offered transactions/s for 40 s, with 26 KB per commit, but it collected no value file in that time. The engine without it does about 10,000/s while it merges.

## Status records that expire without deletions (`c7e79d6`)

The agent deletes nothing, and a merge of all runs drops the old status keys. The run measured its effect on requests, with a switch that suspended collection in every other window of 10 s.
Collection therefore ran at twice its normal rate in the other windows.

| Variant | Seconds | Commit p50, p99 (ms) | Disk reads/s per node | Node CPU (cores) |
|---|---|---|---|---|
| No deletions | 180 | 30.0, 81 | 2,775 | 0.80 |
| Deletions, as they were | 90 | 30.2, 84 | 3,529 | 0.82 |
| Deletions, and neighboring keys share one read (`8dbaba3`, kept) | 90 | 28.8, 76 | 2,857 | 0.81 |

The one real cost was that each of a page's 64 deletions read the same block again. With that fixed, expiry could gain 3% of the reads and 1% of the CPU. It would also need a way to keep the
records of unresolved versions, and a new operation in the `kv` contract.

## Followers that keep the hot keys (`b8360a4`)

Every replica gets an equal table, so a follower keeps the keys that are written most often. In `boards` those are also read most often. One run each:

| Variant | Reads per transaction before a node is killed | In the 19 s after it | Commit p99 before; 1 to 5 s after (ms) |
|---|---|---|---|
| Leaders take the followers' memory | 3.70 | 4.0 to 4.1 | 64; 64 to 76 |
| Equal tables | 4.00 | 3.9 to 4.2 | 58; 64 to 81 |

It costs 8% more reads at all times, and gains nothing after a failover. The cache holds too little of the traffic for its loss to matter.

## Log writes in sectors of 512 B (`646991e`)

With `O_DIRECT`, a sync rewrites one sector instead of one page. In alternating windows of 5 s, with 1,085 syncs per second, a node wrote 3.6 MB/s less outside the engine. That is 9.6 KB per commit.
The commit p50 and p99 were 17.9 and 48 ms with it, and 17.5 and 47 ms without.

It would bring the 48 KB above to about 42, which still misses the target. A device with physical sectors of 4 KiB rewrites those anyway, or refuses the write. The fault tests' disks have no such path, and
every read of the log would go to the disk.

## Prefetch instructions for whole records (`5574d2a`)

They had paid in the agent. In three pairs of runs on a busy machine, `BenchmarkRewrite16Keys` took 18.8 to 19.7 µs with them and 14.7 to 18.4 µs without. Flushes and loads did not change.
