# The final timing of 0.5.0 on one machine

Each series had its own VM with 32 cores (AMD EPYC), and alternated the builds. Every run of Jubilee and etcd was checked, with no violation. 8b23ec4e is release 0.4.0, and c968f6f the baseline.
The commands are those of `benchmarks/measure.sh BINARY SECTION...` at a113b21b. Cells list the runs in order. Latencies are p50/p99 in ms, and ratios are of medians.

The product code of 138d038d and ffe192e7 differs from that of a113b21b by one rule of leader placement. One later fix, for quiescent shards, was not timed. 3006686e and 302961eb precede the nodes' throttle and the last changes for hot keys and relays.

## Targets

| `boards`, six nodes | Target | Result | |
|---|---|---|---|
| 4,500/s: per core | 2 times | 1.77 times | **Missed** |
| The same: commit latency | No higher | 7.7/15.2 against 7.1/12.2 | **Missed** |
| Saturated, steady state: per core | 1.5 times | 1.07 times (2,664), in one pair of runs | **Missed** |
| Highest rate within the latency limits | 80,000/s | Steady state: not found; 60,000/s exceeds them in both builds. Short searches: 12,369/s against 24,278. | **Missed, and worse in short runs** |
| Peak of `commits` | 1.6 times | 1.01 times | **Missed** |
| 32 callers, against PostgreSQL | 1 | 0.89 (by round: 1.04, 0.87, 0.85) | **Missed** |
| One caller: read; commit | 0.55; 0.75 times | 0.39; 0.52 times | Met |
| Peak with 1,000 clients, against 16 | 0.8 | 0.70, against 0.39 in 0.4.0 | **Missed** |
| An idle node with 1,000 shards | 5% of a core | 3.8%, against 15% | Met |
| 64 nodes: per core | 2 times | 1.17 times | **Missed** |
| The share of gRPC; of JSON, 256 callers | As in 0.4.0: 0.81; 0.79 | 0.89; 0.72. [On a quieter VM](latency-bound-callers.md#callers-behind-a-coordinator) 0.85; 0.80 against 0.93; 0.83. | **Missed**, although both are faster than in 0.4.0 |
| `width.sh` | No worse | 1.04 to 1.63 times, but 0.86 and 0.88 for values of 512 KiB and more | **Missed** for those, with overlapping ranges |
| The hot list | No worse | 1.52 times per core; 11/24 against 12/21 | Met, except for the p99 |
| A killed node: outage | No worse | 0.04 against 0.11 s | Met |
| A small cache | No worse | 1.13 times per core; 18/36 against 20/35. [On quieter VMs](paced-admission.md#three-suspected-regressions) the latency was a fifth to a half higher. | **Missed** |

## Loads: 8b23ec4e and a113b21b

`RATES="4500 25000 80000" benchmarks/measure.sh BINARY rates callers commits hot nodes`. Steal time was at most 4%, and below 1% except at 80,000/s and on 64 nodes. Calls failed only at 80,000/s, where the rest of the load did.

| Load | Build | Done/s | Per core | Commit | Read |
|---|---|---|---|---|---|
| 4,500/s | 8b23ec4e | | 563; 573; 595 | 7.7/21; 7.1/12.2; 6.4/11.7 | 3.0/14.3; 2.8/5.8; 2.5/5.3 |
| | a113b21b | | 1,002; 1,012; 1,098 | 7.7/15.2; 7.7/16.1; 7.0/13.6 | 3.3/8.3; 3.3/8.6; 3.0/7.6 |
| 25,000/s | 8b23ec4e | | 1,543; 1,633; 1,714 | 16.3/72; 14.7/27; 13.8/26 | 6.5/48; 6.1/13.5; 5.8/13 |
| | a113b21b | | 1,987; 2,093; 2,153 | 16.5/40; 15.5/32; 13.9/34 | 7.1/19.7; 6.6/17.8; 5.9/17.8 |
| 80,000/s | 8b23ec4e | 28,664; 38,545; 35,571 | 1,192; 1,473; 1,464 | 167/2,419; 112/2,012; 105/2,245 | 91/388; 66/193; 56/216 |
| | a113b21b | 35,341; 39,790; 46,760 | 1,425; 1,603; 1,863 | 115/2,333; 96/1,992; 84/1,646 | 68/195; 58/167; 52/141 |
| 1 caller | 8b23ec4e | 555; 512; 521 | 178; 161; 167 | 2.7/4.6; 2.9/5.3; 2.9/4.7 | 0.78/1.5; 0.85/2.0; 0.87/1.7 |
| | a113b21b | 1,036; 1,043; 1,076 | 173; 175; 174 | 1.5/2.6; 1.5/2.8; 1.4/2.5 | 0.33/0.72; 0.34/0.78; 0.29/0.65 |
| 32 callers | 8b23ec4e | 6,060; 5,858; 5,958 | 761; 716; 740 | 7.3/12.2; 7.5/12.7; 7.4/12.5 | 2.9/5.6; 3.0/5.4; 3.0/5.5 |
| | a113b21b | 9,397; 8,983; 9,842 | 737; 705; 776 | 4.8/9.8; 5.1/10.1; 4.6/10 | 1.6/4.7; 1.7/4.7; 1.5/4.6 |
| 2,048 callers | 8b23ec4e | 56,987; 58,573; 61,455 | 2,301; 2,323; 2,454 | 43/178; 41/185; 39/186 | 19.9/57; 19.2/58; 18.6/57 |
| | a113b21b | 54,440; 54,252; 63,341 | 2,245; 2,294; 2,598 | 44/308; 46/222; 40/199 | 19.5/60; 20/55; 16.8/45 |
| `commits`, 2,048 callers | 8b23ec4e | 33,869; 36,048; 37,409 | 1,394; 1,467; 1,532 | 44/351; 40/360; 36/372 | |
| | a113b21b | 36,378; 35,882; 38,763 | 1,514; 1,555; 1,657 | 46/307; 46/297; 41/317 | |
| `hot-list`, 20,000/s | 8b23ec4e | | 2,197; 2,221; 2,283 | 12.8/21; 12.2/18.8; 12/22 | 4.7/9.8; 4.5/9.0; 4.5/9.4 |
| | a113b21b | | 3,319; 3,383; 3,739 | 11.6/24; 10.4/26; 11/21 | 4.2/10.5; 3.9/10.6; 3.7/9.4 |
| `hot-put`, 20,000/s | 8b23ec4e | | 2,103; 2,091; 2,253 | 15.4/24; 15.2/26; 13.4/22 | |
| | a113b21b | | 2,974; 3,189; 3,389 | 11.9/24; 11.7/25; 11.6/23 | |
| 64 nodes, 9,000/s | 8b23ec4e | | 336; 348; 345 | 37/81; 40/97; 33/88 | 17.4/68; 19.2/83; 14.9/69 |
| | a113b21b | | 405; 395; 431 | 41/89; 35/73; 46/102 | 17.8/81; 15.7/75; 20/82 |

## Interfaces, clients, search and failover: 8b23ec4e and 138d038d

`DURATION=2500ms SCENARIOS=kill benchmarks/measure.sh BINARY cache interfaces clients search faults`. No call failed. **This VM was disturbed, and the release more:** its runs had 1 to 9% of steal time, and once 20%, against 0 to 8%.

| Load | Build | Done/s | Per core | Commit |
|---|---|---|---|---|
| Library, 32 callers | 8b23ec4e | 3,127; 4,953; 4,956 | 503; 609; 592 | 14.5/31; 8.9/16; 8.9/15.1 |
| | 138d038d | 7,610; 8,468; 8,150 | 616; 644; 642 | 6.0/15; 5.4/13.8; 5.7/12.5 |
| gRPC, 32 | 8b23ec4e | 3,650; 4,340; 4,450 | 417; 419; 430 | 12.1/23; 10/17.1; 9.7/16.7 |
| | 138d038d | 5,327; 6,652; 6,889 | 381; 446; 463 | 8.3/24; 6.4/15.6; 6.3/16.7 |
| JSON, 32 | 8b23ec4e | 3,436; 4,068; 4,321 | 361; 374; 387 | 12.8/26; 10.7/18.2; 9.9/17.2 |
| | 138d038d | 4,861; 6,034; 5,744 | 326; 379; 368 | 9.1/21; 7.3/18.4; 7.7/17 |
| Library, 256 | 8b23ec4e | 11,902; 17,671; 19,417 | 1,417; 1,601; 1,627 | 29/86; 19.6/52; 17.4/52 |
| | 138d038d | 22,914; 23,268; 23,804 | 1,577; 1,598; 1,641 | 15.2/43; 14.7/42; 14.5/40 |
| gRPC, 256 | 8b23ec4e | 12,243; 14,238; 15,890 | 974; 975; 1,031 | 26/92; 23/77; 21/70 |
| | 138d038d | 17,633; 20,816; 20,880 | 1,051; 1,107; 1,132 | 18.9/60; 16.1/53; 16/53 |
| JSON, 256 | 8b23ec4e | 11,522; 14,248; 13,893 | 713; 805; 795 | 28/99; 23/77; 24/83 |
| | 138d038d | 13,666; 17,302; 16,642 | 740; 816; 803 | 24/88; 19.6/67; 20/64 |
| 16 clients, 2,048 callers | 8b23ec4e | 29,558; 43,204; 43,310 | 1,603; 1,937; 1,973 | 81/301; 57/257; 57/230 |
| | 138d038d | 32,829; 39,266; 37,782 | 1,759; 1,839; 1,814 | 73/525; 65/209; 64/336 |
| 1,000 clients | 8b23ec4e | 14,651; 17,258; 16,929 | 672; 762; 778 | 121/400; 96/785; 105/376 |
| | 138d038d | 23,170; 28,520; 26,515 | 1,242; 1,284; 1,320 | 103/352; 81/520; 92/351 |
| 8 MiB of cache, 9,000/s | 8b23ec4e | | 865; 839; 795 | 48/112; 19.5/35; 16.3/28 |
| | 138d038d | | 798; 945; 949 | 14.5/31; 18/36; 18.4/37 |
| Search of 30 s | 8b23ec4e | 17,928; 26,976; 24,278 | 1,459; 1,839; 1,839 | 14.1/31; 17.8/35; 18.8/33 |
| | 138d038d | 12,369; 12,369; 15,075 | 1,774; 1,690; 1,485 | 14.7/36; 14.6/33; 13.6/35 |

A killed node at 25,000/s caused outages of 0.07, 0.15 and 0.11 s in 8b23ec4e, and 0.04, 0.05 and 0.04 s in 138d038d.

With 16 clients the new build did 0.87 times the release's rate, which flatters the ratio for 1,000 clients.

### Wide transactions

`INTERFACES=library DURATION=1s SHAPES=... benchmarks/width.sh BINARY boards`, on the same VM. Each figure is the median transactions/s of three loops.

| Shape: keys, value bytes, key count, callers | 8b23ec4e | 138d038d |
|---|---|---|
| `1:10:20000:256` | 35,204; 38,533; 35,047 | 64,751; 57,352; 51,908 |
| `1:1048576:100:8` | 304; 402; 334 | 330; 288; 269 |
| `20:524288:100:2` | 23; 33; 35 | 34; 29; 27 |
| `1000:10:20000:4` | 218; 211; 212 | 211; 330; 231 |
| `1000:15000:4000:2` | 24; 23; 23 | 21; 24; 24 |

## Steady state

`benchmarks/measure.sh BINARY steady`: 60,000/s for 300 s. *Withheld* is the time for which the VM's cores waited for the host.

| VM | Build | Done/s | Per core | Commit | Read | Failed | Withheld; used core-seconds |
|---|---|---|---|---|---|---|---|
| First | 8b23ec4e | 45,978 | 2,414 | 178/590 | 116/432 | 4,183,775 | 2,442; 6,302 |
| | 302961eb | 42,512 | 2,508 | 41/281 | 17.3/196 | 5,228,139 | 1,298; 5,767 |
| Second | 8b23ec4e | 59,202 | 2,480 | 30/285 | 11.4/203 | 215,945 | 182; 8,071 |
| | ffe192e7 | 59,866 | 2,664 | 26/100 | 10/45 | 10,411 | 24; 7,736 |

The first VM's host was overloaded. 302961eb fell to 14,066/s in one second. Single runs on that VM gave, for 8b23ec4e and 302961eb, 51,485 and 22,218/s with 16 clients,
20,563 and 14,453/s with 1,000, 8,832 and 1,443/s on 64 nodes, and searches of 6,458 and 7,210/s. The host withheld ten times as much from 302961eb in the first three, so I repeated them all.

On the second VM, 19 of 30 sampled seconds of ffe192e7 were within the latency limits, and 3 of the release's, which had 1% of steal time. Each build ran once, not three times.

## The latency below the peak is worse

The searches suggested a regression, so two alternating rounds of `RATES="14000 18000 40000" benchmarks/measure.sh BINARY rates` followed on that quiet VM.

| Load | Build | Per core | Commit | Read |
|---|---|---|---|---|
| 14,000/s | 8b23ec4e | 1,513; 1,493 | 10.5/18.1; 10.6/18.5 | 4.5/8.7; 4.5/9.0 |
| | ffe192e7 | 1,556; 1,657 | 8.9/17.2; 9.9/23 | 3.9/8.6; 4.2/11.1 |
| 18,000/s | 8b23ec4e | 1,832; 1,833 | 12/21; 11.8/22 | 5.1/10.7; 5.0/11.2 |
| | ffe192e7 | 1,865; 1,763 | 11.4/26; 10.6/23 | 4.9/13.5; 4.5/12.3 |
| 40,000/s | 8b23ec4e | 2,252; 2,185 | 16.8/37; 17.4/45 | 7.0/18.8; 7.2/24 |
| | ffe192e7 | 2,919; 2,781 | **25/73; 29/77** | **10.8/37; 12.2/37** |

So the new build exceeds the limits at 40,000/s, where the release keeps them, and nearly keeps them again at 60,000/s. A search stops at the first such rate.
We suspected [the driver that runs the cycles within an admission interval alone](paced-admission.md#nodes-with-many-cores), up to a utilization of 1.8. Three alternating rounds of 4 s at 40,000/s refuted that:

| Build | Per core | Commit |
|---|---|---|
| 8b23ec4e; its first run failed 2.7% | 1,688; 2,248; 2,369 | 60/1,221; 16/38; 16/39 |
| b7414e52 | 2,842; 2,834; 2,865 | 23/59; 26/70; 25/69 |
| With `followUpUtilization` at 0.9 | 2,902; 2,690; 2,801 | 24/59; 25/71; 25/80 |
| With `admission_interval: 0s` | 2,856; 2,948; 2,942 | 25/69; 23/61; 25/59 |

**The cause is unknown, and it is not fixed.** The clients' batching and the lazy followers were not tested.

## The baseline and other systems: c968f6f and 3006686e

`RATES="4500 60000" benchmarks/measure.sh BINARY rates`.

| Load | Build | Done/s | Per core | Commit |
|---|---|---|---|---|
| 4,500/s | c968f6f | | 308; 313; 313 | 5.5/12.9; 7.5/23; 5.5/15.2 |
| | 3006686e | | 994; 1,058; 1,108 | 7.6/16.7; 7.2/13.8; 7.0/13.5 |
| 60,000/s | c968f6f | 3,602; 25,051; 23,811 | 133; 933; 883 | 1,197/4,846; 308/2,685; 339/2,906 |
| | 3006686e | 32,413; 56,745; 46,993 | 1,408; 2,352; 1,868 | 157/2,148; 45/684; 92/1,710 |

That is 3.4 times per core at 4,500/s, and twice the rate in an overload. `benchmarks/measure.sh BINARY peers` followed in each round, with PostgreSQL 18.6 and etcd 3.7.4. No call failed.

| Load | System | Done/s | Per core | Commit |
|---|---|---|---|---|
| 4,500/s | Jubilee | | 1,028; 1,072; 1,136 | 7.6/14.3; 7.4/14.5; 6.8/13.1 |
| | PostgreSQL | | 1,514; 1,537; 1,604 | 1.8/27; 1.8/20; 1.7/22 |
| | etcd | | 713; 755; 783 | 3.6/11.7; 3.2/9.8; 2.7/7.7 |
| 1 caller | Jubilee | 1,075; 1,022; 1,151 | 177; 167; 183 | 1.4/2.3; 1.5/2.6; 1.4/2.3 |
| | PostgreSQL | 1,355; 1,444; 1,442 | 1,142; 1,219; 1,194 | 1.1/1.8; 1.1/1.6; 1.1/1.7 |
| | etcd | 645; 835; 943 | 262; 335; 380 | 1.8/3.9; 1.4/2.9; 1.3/2.6 |
| 32 callers | Jubilee | 11,233; 11,240; 10,691 | 853; 856; 814 | 4.0/9.7; 4.0/10.2; 4.0/11.1 |
| | PostgreSQL | 10,797; 12,906; 12,554 | 1,636; 1,903; 1,967 | 5.1/10.8; 4.3/10.4; 4.4/9.5 |
| | etcd | 7,174; 7,606; 8,502 | 916; 1,006; 1,069 | 3.8/12.2; 3.5/11.4; 3.2/10.1 |
| 2,048 callers | Jubilee | 49,657; 51,317; 56,814 | 3,139; 3,166; 3,485 | 50/155; 49/160; 44/157 |
| | PostgreSQL | 11,490; 12,531; 12,196 | 1,709; 1,879; 1,900 | 353/396; 328/370; 329/362 |
| | etcd | 12,228; 13,015; 14,383 | 1,185; 1,267; 1,385 | 127/595; 120/578; 110/525 |

## Idle shards

`benchmarks/idle.sh BINARY 3 1000`, with both builds at the same time on four cores of a busy host. The median node of 8b23ec4e took 15.1, 14.8 and 18.4% of a core, and that of 336e7add 3.2, 3.8 and 3.9%.
The clusters started in 2.9, 2.8 and 2.5 s, against 5.7, 3.3 and 6.5 s.
