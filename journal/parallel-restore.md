# A restore by many processes, without transactions

The rules are S8 and S12 of [snapshots.md](../docs/internals/protocol/snapshots.md).

## Problem

A restore was one process, which read the backup twice and committed each batch as a transaction with a condition per key. It took 12 to 15 core-seconds per GB, so 20 TB would take 17 hours or more.
On the nodes, each value was written twice, as a version and as a base, and each key was also listed in an intent record.

## Storing an item

| Option | Verdict |
|---|---|
| Transactions of one shard each | Still two copies of each value, and an intent record. |
| One CAS that creates the record with its item | **Wrong.** That was my first plan. A delayed copy of it can apply after the application has deleted the key and G6 its tombstone, and the deleted item is back. Transactions are safe because their creating CAS has only an unresolved version. |
| The same, and never delete the tombstones of restored keys | Garbage in proportion to the backup, forever. |
| Raw CASes beside the key cache | The scan of G8 can load a key between two CASes. The cache then answers "absent" after the shard has opened. |
| Table files that the nodes ingest | The store knows only Get, CAS and Scan. |
| A blank record first, and a second CAS with the item, both through the key cache | Chosen. The first has about 10 bytes. |

## Safety argument

Claim: after the shard has opened, no CAS of a restore stores an item.

1. A CAS with an item expects the store version v of a record without one, which existed before an ownership check passed. At that check, the agent owned the shard, and it had the shard closed afterwards.
2. So v was written before the shard opened. The cluster was empty when it was closed, and a closed shard deletes no item, so the key had no item before v.
3. The restore opens the shards only after an agent has stored an item of that key. That write follows v, and store versions do not repeat. So the CAS fails from then on.

A delayed creating CAS leaves a blank record, which is an absent key and which G8 deletes. Without the check of step 1, a deposed agent could load that blank record and fill it.
Each clause of S12 has a mutation that a scripted test detects. The simulation's profile `restores` runs them under random faults.

An item's version is a commitTs of its own shard, so T1 and V1 treat it as any loaded base. A snapshot that was pinned below it finds no pre-image, and fails by S5.

## Sharing the work

A file's items may be sent any number of times, so its position is only saved every 5 s. A process that has loaded a file commits a field for it, and reads all fields after its last file. The last one to commit therefore sees all.
Processes that start together each check that the cluster is empty, which exceeds the four pinned snapshots. They retry after a random delay, and join once the progress item exists.

The backup's bound on transaction IDs is at the end of each file, but the restore's time used to include it from the start. It is now applied just before the shards open, as a later restore time that every process derives from the same fields.

Reading once gives up a released property: all damage was found before the first write. The first 64 KiB and the last checksum of each file are still checked first, which finds missing, foreign and truncated files.

## Measurements

`benchmarks/backup.sh restore-cost` with a million items of 600 random bytes, six nodes, one run each on a 32-core machine with a load average of 60. Only the CPU times are comparable.

| Build | Shards of the target; processes | Core-seconds per GB: command | Nodes | MB/s |
|---|---|---|---|---|
| 0.4.0 | 30; 1 | 12.6 | 74 | 82 |
| This | 30; 1 | 4.3 | 45 | 184 |
| This | 30; 3 | 5.3 | 46 | 160 |
| This | 31; 1 | 5.1 | 54 | 139 |

Three processes restored 400,000 items from 12 shards into 7 while each was killed twice and each storage node once. The export of the result equalled that of the backup.

On an otherwise idle 32-core VM, 8b23ec4e and 93ea65b9 alternately restored the same kind of backup, 0.62 GB, into 30 shards. The host took much CPU time from the runs in brackets.

| Build | Seconds | Core-seconds per GB: command | Nodes |
|---|---|---|---|
| 0.4.0 | (24.7), (9.0), 4.8 | (61), (37), 13.9 | (164), (94), 54 |
| This | (7.9), 2.7, 2.8 | (9.5), 3.9, 4.1 | (80), 34, 36 |

At 649da71c, `ITEMS=17000000 TARGETS="12:60:3 3:15:1" benchmarks/backup.sh restore-cost` restored a point of a continuous backup, 10.6 GB, into 12 nodes on 24 cores in 90.9 s.
That is 117 MB/s, or 9.7 MB/s per node against the target of 15, with 6.7 core-seconds per GB in the commands and 56 on the nodes. The nodes used only 6.6 of their 24 cores.
Their one shared disk is the likely limit, which I did not verify, and the host withheld 669 core-seconds during the run.

Preparing the backup took 325 s, twice my estimate. The run's time limit then ended it before the comparison of the data, and before the second cluster size.

A second run, at 66d0b2e2 with `ITEMS=16200000 TMPDIR=/dev/shm`, kept all files in memory. The backup had 10.1 GB, and both restored clusters equalled the source.

| Nodes; shards; processes | Seconds | MB/s | Per node | Core-seconds per GB: commands | Nodes |
|---|---|---|---|---|---|
| 3; 15; 1 | 46.9 | 216 | 72 | 5.3 | 26 |
| 12; 60; 3 | 28.6 | 354 | 29 | 6.6 | 53 |

So the disk had been the limit, and without it both sizes exceed 15 MB/s per node. Two targets are missed here. Four times the nodes gave only 1.6 times the rate, at twice the CPU time per GB.
The VM's 32 cores are about 16 physical ones, which may explain that; only separate machines can tell. And with decompression and replay, the command takes more than a third of the 12 to 15 core-seconds per GB of 0.4.0.

## On separate machines

Questions: does the rate grow with the number of two-core VMs? If not, is the machine that runs the commands the limit?

The backup had 3.13 GB and 30 shards, and lay in memory on the loading machines. Each row is one run, and every restored cluster equalled the source. The last row had other VMs.

| Nodes; loading machines; processes | Seconds | MB/s | Per node | Core-seconds per GB in the commands |
|---|---|---|---|---|
| 3; 1; 3 | 51.2 | 61 | 20.4 | 6.3 |
| 12; 1; 3 | 29.8 | 105 | 8.7 | 6.0 |
| 12; 3; 6 | 21.1 | 148 | 12.4 | 6.0 |

So 12 nodes miss the target of 15 MB/s each, and four times the nodes gave at most 2.4 times the rate. One loading machine was probably a limit: it sent plain HTTP at about 150 MB/s in all.
With three, the cause is not known. The nodes' VMs spent about twice as long in the kernel as in user code, which includes their network's tunnel, and one lost more time to its host than it used. Every process writes to all nodes, so the slowest may set the rate.
