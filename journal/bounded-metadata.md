# Memory, disk and metadata over 30 minutes, with a shard cut off

Short tests show that each kind of record can be collected. They do not show that nothing else grows, or that one
unreachable shard does not stop collection on the others.

## Setup

Six two-core VMs with 8 GiB each, and a four-core VM for the load. 102 shards, `--id-retention 1m`, nodes started with
`--enable-fault-hooks`. The VMs' processors and network are slow and vary, so the latencies are no benchmark.

```sh
jubilee bench --config cluster.yaml --workload churn --keys 120000 --rate 1500 --duration 30m --progress
jubilee set-faults --config cluster.yaml --node-ids 1,2,3,4,5,6 '{"cut_off_shards": [7]}'   # at 480 s
jubilee set-faults --config cluster.yaml --node-ids 1,2,3,4,5,6 '{}'                        # at 1,380 s
```

Every 15 s we sampled `jubilee status --json` and `du` of each data directory.

## Result, at commit cb6d748

- No violation in 2,664,074 checked transactions. 22 outcomes stayed unknown; the cut was 15 times the retention.
- Tentative versions, status records and tombstones were level from the second minute, and no higher during the cut.
  At most 4 keys were blocked in the samples below. About 5.5% of the transactions failed during the cut, and none from 2 s after it.
- Tentative versions and tombstones were zero 7 s after the load ended, and status records after at most 67 s. The target was 120 s.
- Disk use levels off at 573 MiB, when the Raft log reaches its 512 MiB. Memory levels off at about 900 MiB.
- Both then **grow during the cut**, by 21 MiB and about 230 MiB per node, and level off again after it. We attribute that
  to live data: the load does not repeat a failed deletion, and the agents gained 107,000 cached keys. Between two heap profiles
  17 minutes apart, a node's live heap went from 284 to 320 MB, nearly all in cached keys and values. The collector's
  target is three times the live heap, which multiplies that. The caches are bounded, but this run did not reach their bound.
- The last rise in memory is the benchmark reading back 2.9 million keys, nearly all absent.

Every fourth sample is shown. Memory and disk are the least and the most of the six nodes. The last three columns
cover the preceding minute; p99 is the median of the per-second values.

| Time (s) | Serving shards | Tentative versions | Status records | Tombstones | Blocked keys | Cached keys | Memory (MiB) | Disk (MiB) | Succeeded/s | Failed/s | Commit p99 (ms) |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 52 | 102 | 5996 | 64656 | 9754 | 0 | 134604 | 557-571 | 141-143 | 1491 | 0 | 49 |
| 112 | 102 | 5863 | 71572 | 9669 | 0 | 134507 | 633-656 | 241-243 | 1506 | 0 | 44 |
| 172 | 102 | 6501 | 71780 | 10002 | 0 | 134826 | 696-718 | 341-345 | 1503 | 0 | 45 |
| 232 | 102 | 6167 | 71090 | 9556 | 0 | 134428 | 751-768 | 439-445 | 1498 | 0 | 43 |
| 292 | 102 | 6130 | 71382 | 9898 | 0 | 134754 | 802-821 | 537-544 | 1503 | 0 | 45 |
| 352 | 102 | 6482 | 71153 | 9716 | 0 | 134579 | 831-866 | 571-572 | 1500 | 0 | 46 |
| 412 | 102 | 5881 | 71282 | 9958 | 0 | 134798 | 857-876 | 572-573 | 1496 | 0 | 49 |
| 472 | 102 | 5761 | 71693 | 9563 | 0 | 134400 | 878-905 | 573-573 | 1504 | 0 | 51 |
| 532 | 101 | 5264 | 68171 | 8826 | 4 | 136625 | 886-909 | 573-574 | 1427 | 62 | 44 |
| 592 | 101 | 5242 | 67396 | 8816 | 4 | 142893 | 886-909 | 573-574 | 1396 | 82 | 42 |
| 652 | 101 | 5424 | 67340 | 8827 | 4 | 149173 | 888-934 | 573-575 | 1396 | 83 | 48 |
| 712 | 101 | 5144 | 67718 | 8424 | 4 | 156194 | 929-985 | 573-574 | 1400 | 84 | 52 |
| 772 | 101 | 5009 | 67575 | 8631 | 4 | 163890 | 931-985 | 573-574 | 1403 | 81 | 52 |
| 832 | 101 | 5718 | 67738 | 8885 | 4 | 169726 | 943-1007 | 574-576 | 1399 | 81 | 48 |
| 892 | 101 | 5858 | 67579 | 8687 | 4 | 176757 | 955-1009 | 575-575 | 1397 | 83 | 59 |
| 952 | 101 | 5536 | 67413 | 9168 | 4 | 184251 | 956-1017 | 576-577 | 1400 | 84 | 48 |
| 1012 | 101 | 5441 | 67038 | 9166 | 4 | 191884 | 964-1027 | 577-578 | 1390 | 84 | 49 |
| 1072 | 101 | 5389 | 67426 | 9014 | 4 | 199279 | 967-1028 | 579-579 | 1392 | 84 | 43 |
| 1132 | 101 | 5276 | 67854 | 8837 | 4 | 205971 | 969-1030 | 580-581 | 1397 | 83 | 47 |
| 1192 | 101 | 4904 | 67207 | 8505 | 4 | 213674 | 979-1032 | 581-583 | 1391 | 83 | 51 |
| 1252 | 101 | 5597 | 67547 | 8994 | 4 | 220399 | 1033-1075 | 583-584 | 1401 | 82 | 49 |
| 1312 | 101 | 5348 | 67379 | 8855 | 4 | 226876 | 1047-1091 | 584-586 | 1392 | 81 | 43 |
| 1372 | 101 | 5478 | 67788 | 9102 | 4 | 234348 | 1071-1117 | 586-587 | 1403 | 83 | 43 |
| 1432 | 102 | 6482 | 70724 | 9682 | 0 | 240896 | 1071-1131 | 588-589 | 1473 | 12 | 47 |
| 1492 | 102 | 5798 | 71232 | 9751 | 0 | 241910 | 1085-1135 | 589-591 | 1498 | 0 | 44 |
| 1552 | 102 | 6191 | 71195 | 9937 | 0 | 242076 | 1087-1155 | 591-592 | 1499 | 0 | 44 |
| 1612 | 102 | 6348 | 71171 | 9611 | 0 | 241780 | 1089-1156 | 593-593 | 1493 | 0 | 42 |
| 1672 | 102 | 5710 | 71108 | 9303 | 0 | 241458 | 1103-1158 | 593-594 | 1495 | 0 | 48 |
| 1732 | 102 | 5986 | 71047 | 9381 | 0 | 241580 | 1103-1162 | 594-595 | 1496 | 0 | 44 |
| 1792 | 102 | 6022 | 71690 | 9612 | 0 | 241764 | 1104-1164 | 594-595 | 1509 | 0 | 41 |
| 1807 | 102 | 0 | 62946 | 0 | 0 | 1073604 | 1117-1232 | 594-595 |  | |  |
| 1822 | 102 | 0 | 47043 | 0 | 0 | 2670868 | 1343-1620 | 594-595 |  | |  |
| 1837 | 102 | 0 | 29069 | 0 | 0 | 2670868 | 1343-1620 | 594-595 |  | |  |
| 1852 | 102 | 0 | 13228 | 0 | 0 | 2670868 | 1351-1620 | 594-595 |  | |  |
| 1867 | 102 | 0 | 0 | 0 | 0 | 2670868 | 1366-1620 | 594-595 |  | |  |

## With failed deletions repeated

The run above could not tell growing live data from a leak. The bench now queues the writes of a failed deletion by shard, with one
commit in progress per shard. Repeating the whole transaction would not do: one key on the cut shard keeps the others alive too.
The same commands then ran on a4de8f6 with that change, with all processes on one 32-core VM. Other jobs took its load average to 550
between about 900 and 1,300 s, which caused most of the failures beyond the cut's 83 a second.

- No violation in 2,713,077 transactions; 12 outcomes stayed unknown. Every session token that moved had 36 bytes.
- The three counts were level during the cut, apart from a backlog while the machine was starved. All were zero at most 66 s after the load.
- **Cached keys and disk no longer grow**: about 65,000 keys, and 572 MiB before and after the cut, with a passing peak of 604 MiB.
- **Resident memory still rose**, by about 150 MiB during the cut and 90 MiB after it. So live data explained only part of the earlier
  rise. A node's live heap was 280 MB at 1,720 s.

| Time (s) | Serving shards | Tentative versions | Status records | Tombstones | Blocked keys | Cached keys | Memory (MiB) | Disk (MiB) | Succeeded/s | Failed/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 121 | 102 | 2807 | 71630 | 7468 | 0 | 64947 | 587-596 | 250-250 | 1499 | 0 |
| 242 | 102 | 3226 | 70226 | 5353 | 0 | 63127 | 714-720 | 454-455 | 1498 | 0 |
| 363 | 102 | 3090 | 71913 | 7224 | 0 | 64873 | 785-794 | 571-571 | 1502 | 0 |
| 484 | 101 | 2380 | 70518 | 5255 | 0 | 62606 | 823-832 | 572-572 | 1496 | 0 |
| 605 | 101 | 2681 | 78778 | 7347 | 0 | 65477 | 850-856 | 572-572 | 1397 | 86 |
| 727 | 101 | 2823 | 76833 | 6453 | 0 | 64546 | 856-862 | 585-586 | 1397 | 81 |
| 848 | 101 | 2736 | 76121 | 4760 | 0 | 62777 | 865-889 | 599-601 | 1400 | 85 |
| 969 | 101 | 17187 | 76608 | 3213 | 481 | 69306 | 872-896 | 602-604 | 1339 | 84 |
| 1090 | 101 | 2739 | 74960 | 5704 | 0 | 65622 | 907-976 | 588-590 | 1189 | 167 |
| 1213 | 101 | 3215 | 77482 | 6409 | 0 | 64649 | 917-980 | 572-574 | 1395 | 86 |
| 1335 | 101 | 2837 | 78583 | 7570 | 0 | 65440 | 930-989 | 566-567 | 1406 | 80 |
| 1457 | 102 | 2749 | 71874 | 7298 | 0 | 64734 | 960-1059 | 570-571 | 1494 | 0 |
| 1579 | 102 | 3263 | 71596 | 7773 | 0 | 65469 | 977-1079 | 571-571 | 1497 | 0 |
| 1702 | 102 | 3164 | 70490 | 5274 | 0 | 63107 | 977-1078 | 572-572 | 1502 | 0 |
| 1793 | 102 | 3670 | 71670 | 7222 | 0 | 65025 | 1014-1076 | 572-573 | 1493 | 0 |
| 1804 | 102 | 0 | 65911 | 0 | 0 | 94212 | 1021-1076 | 572-573 |  |  |
| 1825 | 102 | 0 | 43538 | 0 | 0 | 55822 | 1097-1123 | 572-573 |  |  |
| 1846 | 102 | 0 | 18833 | 0 | 0 | 55822 | 1102-1123 | 572-573 |  |  |
| 1866 | 102 | 0 | 0 | 0 | 0 | 55822 | 1114-1123 | 572-573 |  |  |
| 1908 | 102 | 0 | 0 | 0 | 0 | 55822 | 1114-1147 | 572-573 |  |  |

To find that rise, a second run took a heap profile every 30 s: 3 nodes, 102 shards, 60,000 keys, 1,000/s, 17 minutes, cut from 300 to 990 s,
at about commit 37a7b49. It had no violation in 1,067,602 transactions, and level counts and disk.

| Time (s) | 244 | 366 | 489 | 611 | 733 | 854 | 915 | 1006 |
|---|---|---|---|---|---|---|---|---|
| Most resident memory (MiB) | 1005 | 1061 | 1089 | 1144 | 1177 | 1203 | 1207 | 1207 at 975 s |
| Live heap of node 1 (MB) | 321 | 322 | 337 | 342 | 339 | 357 | 366 | 360 |
| Of that, slots of the engine's record tables | 35 | 35 | 36 | 49 | 57 | 58 | 58 | 58 |
| Of that, allocated by the Raft log's `applyUpdate` | 40 | 48 | 52 | 58 | 51 | 55 | 60 | 61 |

Those two account for the growth, and the collector's target triples it. The tables doubled once and then stayed; the 30-minute run had the same
60 MB at its end. Nothing of the agents grew. Resident memory was flat only for the last two minutes, so these runs suggest a plateau but do
not prove one. That needs a run of some hours on an idle machine.

## At twice the rate, commit 8936e79

The runs above were too slow for the caches to reach their steady size. This one used `benchmarks/churn.sh BINARY 30 3000`: 6 nodes and 102 shards on
one heavily shared machine, with the cut from 420 to 1,320 s. Memory and disk are those of the largest node.

| Time (s) | Tentative versions | Status records | Tombstones | Blocked keys | Resident (MiB) | Live heap (MiB) | Disk (MiB) |
|---|---|---|---|---|---|---|---|
| 60 | 1286 | 134236 | 10308 | 0 | 637 | 192 | 246 |
| 120 | 993 | 141403 | 11500 | 0 | 771 | 235 | 452 |
| 240 | 924 | 139670 | 10091 | 0 | 886 | 258 | 575 |
| 360 | 899 | 141301 | 11937 | 0 | 907 | 264 | 591 |
| 480 | 912 | 150516 | 10301 | 1 | 913 | 258 | 604 |
| 600 | 835 | 153358 | 11936 | 1 | 948 | 284 | 571 |
| 720 | 683 | 152689 | 9870 | 1 | 1020 | 294 | 572 |
| 842 | 911 | 126001 | 3405 | 1 | 1026 | 307 | 572 |
| 960 | 1207 | 154455 | 11766 | 1 | 1045 | 293 | 568 |
| 1080 | 942 | 152887 | 11411 | 1 | 1044 | 294 | 571 |
| 1201 | 731 | 155068 | 12584 | 1 | 1056 | 296 | 571 |
| 1320 | 1444 | 154251 | 11316 | 1 | 1058 | 296 | 571 |
| 1440 | 946 | 140864 | 10913 | 0 | 1050 | 293 | 573 |
| 1562 | 3259 | 141634 | 12076 | 0 | 1048 | 290 | 574 |
| 1681 | 922 | 142348 | 12539 | 0 | 1034 | 299 | 573 |
| 1801 | 1744 | 141191 | 11791 | 0 | 1045 | 312 | 574 |
| 1811 | 0 | 119807 | 0 | 0 | 1147 | 312 | 574 |
| 1832 | 0 | 70309 | 0 | 0 | 1368 | 396 | 574 |
| 1863 | 0 | 2859 | 0 | 0 | 1368 | 396 | 574 |
| 1873 | 0 | 0 | 0 | 0 | 1368 | 396 | 574 |

- **Memory levels off during the cut.** From 720 to 1,801 s it stays between 1,020 and 1,058 MiB, with no step at the end of the cut. Disk use and the counts are level.
- Versions and tombstones were zero 10 s after the load, and status records after at most 72 s. The target is 120 s.
- The rise after 1,801 s is the benchmark reading back 5.7 million keys, nearly all absent, which fills the bounded caches.
- 5,487,424 transactions were checked, with no violation. 141,074 failed as unavailable, 239 were unknown and 19 aborted. 96,254 were refused as overloaded, while
  test suites also ran on the machine.

The same command on 99d4c15, after the limit per node and the changes to the caches, was as level. From 720 to 1,800 s the largest node had 1,005 to 1,062 MiB of memory and
571 to 574 MiB of disk. All counts were zero 72 s after the load. 5,589,260 transactions were checked with no violation; 145,246 failed as unavailable, 217 were unknown, and none was refused.

## Earlier runs

| Build | What happened |
|---|---|
| 96e7391, at 2,000/s | **Failed.** The counts were level, but the agents' caches gained 2,100 keys/s, to 1.9 million keys and 1.3 GiB per node after 15 minutes. Then the cluster fell into sustained overload, and we stopped the run. Both causes are in [bugs-machines.md](bugs-machines.md). |
| 9c9edae with client admission | No violation in 2,662,742 transactions, level counts, and zero after at most 67 s. But **memory did not level off**: 700 MiB at 8 minutes, 1,350 MiB at 30. The store's key cache kept the records of deleted keys, toward its bound of 1 GiB: 280 MB of a live heap of 522 MB. Since 83d7ec9 a flush evicts them. |
