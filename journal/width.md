# Width: every workload, interface and transaction shape

## Method

`STORAGE_NODES=3 DURATION=1s benchmarks/width.sh ./jubilee` on commit `a45562e`: 11 workloads, 7 shapes and 4 interfaces. Each cell is three closed-loop runs of 1 s on one
cluster, checked, with no violation. The four interfaces ran at the same time, on 18 cores of a 32-core VM that other jobs had loaded to an average of 40 to 320.
**The rates are therefore far below those of an idle machine, and do not rank neighbors.** The CPU time is steadier. Shapes of 10 MiB or more complete only a few
transactions in a run, and need a longer `DURATION` for more than an order of magnitude.

An earlier table had single runs, and varied the shape of only two workloads. It listed the first gap below as fixed, because no commit failed at its concurrency.

## Gaps, worst first

1. **Closures of 1,000 keys among blind writes** took seconds, and stalled the writes. Fixed; see the next section. The table is from after that.
2. **`hot-update`** costs 8 to 26 ms of CPU per commit with small values. Commits on one key are serial, so nothing batches. In one run each, the storage
   nodes took 5.9 ms for a lone writer of `hot-put`, 7.0 ms for a lone `hot-update` and 8.8 ms with 16 writers. System calls are half of the profile, and
   context switches a fifth. Through a coordinator the nodes took 13 ms with random IDs and 8.6 ms with `--ids home`. Client coalescing is not the cause:
   281, 246 and 281/s with it, 261, 252 and 276 without.
3. **Large values** cost 20 to 45 ms of CPU per MiB written through the library. A node allocates about 7 bytes per byte of log, and its profile is copies 32%, system calls
   17% and clearing memory 16%; no single copy dominates. Two commits of 15 MB missed their deadline of 5 s on this machine. Not fixed.
4. **One key through a coordinator** costs about twice the library's CPU with `Execute`, and more with unary calls, because the transaction itself costs
   only 100 to 300 µs. See [coordinator-throughput.md](coordinator-throughput.md). Not fixed.

## Closures of 1,000 keys

`boards --keys-per-transaction 1000 --value-bytes 10 --keys 20000 --storage-nodes 3`, in closed loops of 4 or 5 s on the same loaded machine. One transaction in 20 is a closure, which
overlaps every other commit. Blind writes alone reached 244/s with 8 callers and 412/s with 32. With the closures, 32 callers completed almost nothing.

| Step | Cause that it removes | 8 callers, library | 32 callers, library |
|---|---|---|---|
| Before | | 56, 52, 21 | 0, 0, 17 |
| Reserve all keys, then wait | A read reserved a key only after the writes of the previous one had ended, so each of its 67 keys on a shard could cost one commit latency. | 93, 131, 58 | 10, 8, 10 |
| And reserve after one conflict, not three | Each doomed run prepared 1,000 writes. No clear gain by itself. | 80, 218, 51 | 20, 14, 6 |
| And abort all earlier writes at once | A write that precedes the read on one shard and follows it on another is a deadlock. There were about 7 per turn, aborted one at a time. | 165, 246, 63 | 13, 64, 0 |
| And one wide turn at a time per shard, of up to 1 s | A queued closure had turns on the keys that it did not share. They held back writes, and expired. | 154, 93, 121 | 73, 71, 39 |

Those five rows alternated, in transactions/s. Two more findings followed.

- **A retraction ended the next turn.** The first simulated test stalled for 1 s in 7 of 8 seeds. The retraction of a closure's failed attempt had arrived after the reserved read of its
  next run, and released that reservation; a younger closure took the turn on that shard alone. The defect was older, but a turn had lasted only 40 ms. A reservation now names its attempt.
  In that test, three closures commit in 32 to 53 ms and 6 to 8 runs, against 80 to 205 ms and 11 to 15 runs before all these changes.
- **Wrong guess: only overlapping wide reads need to queue.** I wanted to spare callers that reserve disjoint keys. But two closures of 1,000 keys are often disjoint on one of the 15
  shards. The younger then has a turn there, and the collapse returned: 18, 33 and 10/s with 14 to 24 failures, against 110, 235 and 101/s and none with a queue for all that have restarted.
  Wide reads now queue if they overlap, or if either has met a conflict, which also covers callers of the API.

| Callers | Interface | Before, per second | Its slowest commit, s | After | Its slowest commit, s |
|---|---|---|---|---|---|
| 8 | library | 58, 21, 5 | 1.2, 4.3, 2.2 | 188, 94, 63 | 0.4, 0.5, 1.5 |
| 8 | `grpc` | 10, 40, 15 | 2.7, 2.2, 2.8 | 300, 155, 102 | 0.3, 0.5, 0.6 |
| 32 | library | 0, 18, 4 | Up to the deadline | 45, 71 | 1.2, 3.3 |
| 32 | `grpc` | 3, 16, 9 | Up to the deadline | 132, 130 | 2.4, 2.6 |

The runs with 8 callers alternated, and precede the last change. Those with 32 callers after it are two later runs, with no failure.

The costs: a caller that dies during a wide turn blocks the writes of its keys for 1 s instead of 40 ms or more, and some blind writes are aborted and retried. A read is wide from 16 keys
per shard, so with hundreds of shards only the first two steps and the attempt number apply. That case is not measured.

## The table

Cells are the median of transactions/s, their range, and the median µs of CPU per transaction in all processes. "-" is the workload's own distribution, or a median run that completed nothing.
`grpc` is the `Execute` stream. The coordinator columns use random IDs, which add a shard to most commits. A request holds 16 MiB, which bounds the largest values.

| workload | keys | value bytes | library | grpc | grpc-unary | json |
|---|---|---|---|---|---|---|
| boards | - | - | 1644 (1129-3274); 648 | 1300 (1031-1651); 1128 | 1294 (1030-2789); 1205 | 2665 (1322-2966); 1303 |
| boards | 1 | 10 | 3700 (3550-4290); 242 | 2537 (2419-3191); 462 | 1519 (1476-2345); 678 | 2580 (2554-2886); 582 |
| boards | 1 | 1048576 | 72 (40-95); 19211 | 41 (33-68); 37462 | 26 (22-53); 62262 | 30 (30-52); 45136 |
| boards | 20 | 10 | 579 (575-597); 2033 | 414 (403-492); 2832 | 389 (387-600); 3731 | 524 (402-577); 2605 |
| boards | 20 | 524288 | 1 (1-14); 1123751 | 8 (4-10); 177499 | 5 (4-7); 282331 | 1 (1-3); 1307095 |
| boards | 1000 | 10 | 63 (50-67); 24272 | 43 (36-63); 30635 | 63 (61-70); 25906 | 60 (27-68); 26991 |
| boards | 1000 | 15000 | 5 (3-6); 331399 | 3 (2-5); 368258 | 2 (0-5); 889567 | 1 (1-3); 1051213 |
| commits | - | - | 1702 (1126-2484); 1134 | 1763 (1673-1937); 1006 | 1187 (1068-1273); 2078 | 1861 (1738-2520); 1280 |
| commits | 1 | 10 | 7671 (7638-9188); 277 | 4262 (4184-5144); 564 | 2296 (1980-2617); 769 | 3363 (2880-4187); 862 |
| commits | 1 | 1048576 | 45 (22-54); 45540 | 27 (19-27); 72491 | 77 (47-78); 30717 | 49 (47-60); 36721 |
| commits | 20 | 10 | 625 (620-750); 2717 | 605 (595-652); 3038 | 463 (365-717); 4891 | 650 (534-772); 3857 |
| commits | 20 | 524288 | 5 (1-6); 281444 | 6 (3-7); 233777 | 3 (3-5); 585404 | 4 (2-5); 293281 |
| commits | 1000 | 10 | 38 (21-44); 36740 | 41 (30-43); 40140 | 42 (35-55); 40879 | 32 (30-34); 53862 |
| commits | 1000 | 15000 | 6 (6-8); 308152 | 3 (2-3); 636818 | 4 (4-5); 482208 | 2 (2-2); 740342 |
| hot-update | - | - | 108 (92-126); 9150 | 75 (53-82); 19771 | 54 (42-59); 26311 | 43 (41-64); 25140 |
| hot-update | 1 | 10 | 94 (93-133); 8398 | 70 (60-77); 15981 | 62 (61-69); 18684 | 60 (59-71); 17952 |
| hot-update | 1 | 1048576 | 24 (18-25); 39658 | 13 (11-16); 92048 | 9 (5-16); 150613 | 7 (5-11); 130072 |
| hot-update | 20 | 10 | 46 (38-61); 19306 | 42 (35-50); 30038 | 39 (32-39); 35594 | 31 (19-34); 35978 |
| hot-update | 20 | 524288 | 0 (0-2); - | 1 (1-2); 852479 | 2 (1-3); 661052 | 0 (0-1); - |
| hot-update | 1000 | 10 | 19 (18-22); 49949 | 10 (6-13); 126799 | 8 (5-8); 129319 | 8 (6-10); 107649 |
| hot-update | 1000 | 15000 | 1 (1-2); 1038037 | 0 (0-1); - | 0 (0-1); - | 1 (1-2); 1365426 |
| hot-put | - | - | 3565 (2891-4292); 420 | 2821 (2167-3217); 772 | 1388 (1359-1920); 1005 | 2583 (1754-2948); 820 |
| hot-put | 1 | 10 | 7564 (7419-9598); 147 | 4981 (4339-6326); 502 | 2981 (2927-3294); 700 | 3434 (2681-3598); 548 |
| hot-put | 1 | 1048576 | 34 (32-44); 33901 | 26 (7-32); 45604 | 44 (28-49); 36730 | 15 (15-24); 94996 |
| hot-put | 20 | 10 | 975 (861-1027); 1475 | 635 (610-772); 2164 | 896 (750-971); 2442 | 464 (404-640); 2767 |
| hot-put | 20 | 524288 | 5 (4-6); 236906 | 6 (0-6); 284094 | 2 (1-4); 679055 | 0 (0-1); - |
| hot-put | 1000 | 10 | 33 (18-39); 32462 | 40 (27-47); 35355 | 37 (27-45); 34151 | 27 (22-41); 53437 |
| hot-put | 1000 | 15000 | 0 (0-1); - | 2 (0-2); 758066; 50% failed | 0 (0-1); - | 2 (2-5); 783956 |
| hot-list | - | - | 4689 (2949-6774); 360 | 4625 (4474-4678); 476 | 2172 (2095-2243); 772 | 4138 (3614-4913); 838 |
| hot-list | 1 | 10 | 13628 (11736-15328); 200 | 6580 (5397-7716); 442 | 1696 (1572-3044); 965 | 7601 (3643-15983); 534 |
| hot-list | 1 | 1048576 | 923 (809-1168); 2460 | 376 (217-876); 5710 | 253 (129-266); 6026 | 150 (20-308); 11299 |
| hot-list | 20 | 10 | 2128 (1253-2885); 1074 | 1457 (123-1541); 1954 | 1289 (1150-1319); 1750 | 1880 (1864-1972); 1956 |
| hot-list | 20 | 524288 | 10 (6-21); 187285 | 17 (7-19); 124517 | 19 (15-23); 134666 | 2 (2-7); 626901 |
| hot-list | 1000 | 10 | 146 (125-166); 14975 | 115 (93-132); 18769 | 218 (177-238); 14839 | 83 (31-88); 21149 |
| hot-list | 1000 | 15000 | 9 (4-9); 261600 | 1 (0-4); 1028925 | 3 (0-13); 782630; 100% failed | 0 (0-3); - |
| churn | - | - | 2586 (2298-3908); 628 | 1572 (1458-2397); 1087 | 3010 (2948-3113); 1219 | 1676 (1371-2392); 1287 |
| churn | 1 | 10 | 2728 (2431-3927); 465 | 2699 (2355-5044); 675 | 3486 (3143-3618); 767 | 3106 (2377-3934); 877 |
| churn | 1 | 1048576 | 58 (44-143); 18934 | 119 (112-126); 23634 | 61 (42-96); 26645 | 143 (127-160); 20880 |
| churn | 20 | 10 | 1620 (1513-2067); 1612 | 1372 (1324-1587); 2070 | 591 (561-612); 3093 | 925 (506-990); 3104 |
| churn | 20 | 524288 | 17 (7-19); 108374 | 6 (5-13); 307030 | 10 (5-13); 142881 | 5 (3-11); 301435 |
| churn | 1000 | 10 | 84 (83-84); 21162 | 71 (57-73); 19598 | 122 (78-163); 18499 | 57 (55-73); 24261 |
| churn | 1000 | 15000 | 11 (10-15); 102319 | 8 (7-12); 77757 | 25 (9-26); 93083 | 3 (2-6); 210086 |
| peer-write | - | - | 2416 (1086-2550); 759 | 1625 (1565-2267); 941 | 2801 (2140-3220); 1190 | 1482 (1352-1791); 1109 |
| peer-write | 1 | 10 | 4418 (3109-4572); 294 | 3159 (2363-3258); 474 | 3648 (2302-4072); 912 | 2672 (2331-4173); 709 |
| peer-write | 1 | 1048576 | 50 (45-59); 20669 | 26 (18-50); 57571 | 64 (61-81); 28231 | 62 (57-67); 32350 |
| peer-write | 20 | 10 | 888 (568-1008); 1976 | 709 (635-795); 3270 | 566 (358-626); 3124 | 757 (681-995); 3354 |
| peer-write | 20 | 524288 | 10 (10-12); 219763 | 8 (4-10); 228385 | 4 (1-6); 322305 | 3 (2-3); 489633 |
| peer-write | 1000 | 10 | 48 (43-58); 33361 | 38 (21-45); 48309 | 36 (29-40); 37972 | 33 (27-34); 36724 |
| peer-write | 1000 | 15000 | 2 (1-2); 532933 | 0 (0-2); - | 1 (0-3); 1470438 | 0 (0-2); - |
| peer-uniform | - | - | 3180 (2382-4646); 386 | 2471 (1972-3710); 552 | 3410 (2671-4362); 784 | 2085 (1954-2462); 652 |
| peer-uniform | 1 | 10 | 9099 (7009-13322); 141 | 4835 (4412-5231); 306 | 4723 (3644-6190); 546 | 2511 (1499-3409); 501 |
| peer-uniform | 1 | 1048576 | 38 (23-87); 19695 | 25 (24-49); 36864 | 74 (63-91); 26067 | 23 (18-37); 49785 |
| peer-uniform | 20 | 10 | 546 (418-847); 1374 | 803 (602-861); 1706 | 926 (867-1042); 1736 | 837 (754-858); 1695 |
| peer-uniform | 20 | 524288 | 11 (4-11); 101081 | 12 (5-14); 94938 | 7 (2-15); 104408 | 4 (3-6); 135303 |
| peer-uniform | 1000 | 10 | 93 (42-119); 13296 | 49 (43-75); 21472 | 56 (39-71); 16045 | 40 (20-43); 37121 |
| peer-uniform | 1000 | 15000 | 2 (1-3); 565670 | 4 (3-9); 311839 | 1 (0-5); 354249 | 4 (4-4); 289607 |
| peer-mix | - | - | 4207 (3975-6572); 449 | 4691 (3401-4916); 649 | 1059 (903-1442); 1261 | 4185 (3532-5171); 749 |
| peer-mix | 1 | 10 | 12091 (11395-14853); 157 | 7131 (6619-9812); 358 | 2404 (2384-2876); 548 | 3934 (3729-4788); 617 |
| peer-mix | 1 | 1048576 | 80 (43-107); 16318 | 116 (66-152); 13177 | 79 (77-102); 14877 | 54 (44-70); 23376 |
| peer-mix | 20 | 10 | 820 (539-821); 1546 | 885 (810-1259); 1922 | 489 (287-645); 3293 | 815 (732-967); 2319 |
| peer-mix | 20 | 524288 | 9 (8-24); 86285 | 2 (2-7); 493824 | 13 (11-22); 95875 | 0 (0-1); - |
| peer-mix | 1000 | 10 | 60 (47-82); 20110 | 26 (19-37); 38516 | 98 (56-162); 16776 | 16 (14-16); 49065 |
| peer-mix | 1000 | 15000 | 3 (1-3); 371384 | 1 (1-2); 580338 | 2 (1-8); 487913 | 0 (0-1); - |
| reads | - | - | 3316 (2427-3480); 330 | 1445 (1392-1895); 598 | 2883 (1952-3027); 673 | 1924 (984-1968); 686 |
| reads | 1 | 10 | 10313 (8388-10321); 98 | 5363 (3367-7428); 267 | 5724 (3127-6647); 344 | 4556 (3369-5561); 376 |
| reads | 1 | 1048576 | 90 (88-136); 9475 | 54 (43-79); 19424 | 54 (33-65); 15952 | 35 (26-70); 20087 |
| reads | 20 | 10 | 842 (634-1292); 932 | 1175 (657-1569); 1198 | 924 (740-1071); 1907 | 812 (758-968); 1941 |
| reads | 20 | 524288 | 17 (6-21); 65097 | 3 (2-4); 247884 | 9 (8-17); 76602 | 4 (4-6); 140291 |
| reads | 1000 | 10 | 73 (73-77); 11479 | 55 (29-71); 15143 | 74 (73-116); 13496 | 27 (15-40); 23579 |
| reads | 1000 | 15000 | 9 (8-9); 77227 | 6 (4-7); 110208 | 5 (2-6); 133855 | 2 (0-4); 242171 |
| boards-low-skew | - | - | 1147 (1006-1528); 779 | 917 (829-1177); 733 | 662 (522-981); 1357 | 1071 (1025-1245); 855 |
| boards-low-skew | 1 | 10 | 2738 (2615-3816); 326 | 1463 (1326-1718); 443 | 2584 (2497-3140); 649 | 1820 (1002-2218); 573 |
| boards-low-skew | 1 | 1048576 | 60 (56-72); 16251 | 43 (28-64); 19608 | 46 (39-58); 20461 | 22 (17-39); 54929 |
| boards-low-skew | 20 | 10 | 630 (501-710); 1380 | 463 (354-508); 2850 | 341 (244-364); 3033 | 384 (344-645); 2359 |
| boards-low-skew | 20 | 524288 | 2 (0-10); 396447 | 7 (6-8); 180920 | 5 (3-6); 153784 | 3 (2-3); 289541 |
| boards-low-skew | 1000 | 10 | 24 (16-48); 36667 | 30 (25-34); 41070 | 21 (19-24); 30442 | 29 (28-36); 32395 |
| boards-low-skew | 1000 | 15000 | 2 (0-3); 535289 | 4 (2-7); 407516 | 2 (1-2); 457019 | 2 (0-2); 514869 |
