# Raw rows of the published figures

Every run behind [docs/performance.md](../docs/performance.md), which has the commands, and [docs/comparisons.md](../docs/comparisons.md).
Each section ran on a new, otherwise idle 32-core AMD EPYC VM, whose host had other tenants. Latencies are in ms, and 0 means that the
workload has no reads. No checked run had a violation. Outside the comparison, all failures were shed arrivals, except one `aborted` in each of three `boards` runs:
60,000/s in round 1, `grpc` in round 3, and the warm-up benchmark of `b018436`.

## Hot keys, commit `c77be54`

The host was not contended: all virtual CPUs together waited for it 0.5 to 2 s per suite of about 70 s. No warm-up benchmark preceded
round 1. Its `hot-list` run at 40,000/s with home IDs, the first heavy load on that VM, fell behind; first-touch page faults are a
possible cause, but that was not tested. They do not explain the p99 of 110 ms with random IDs in round 3.

| Variant | Round | Transactions/s | Commits/s | Per core | Commit p50 | p99 | max | Read p50 | p99 | Failed | Within limits | Checked | One round |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `hot-list --rate 10000 --ids home` | 1 | 9993 | 4994 | 1142 | 8 | 18 | 36.7 | 2.9 | 9.3 | 0 | yes | 81156 |  |
| `hot-list --rate 10000 --ids home` | 2 | 10004 | 4996 | 1120 | 8.6 | 15.5 | 22.3 | 3 | 7.3 | 0 | yes | 81058 |  |
| `hot-list --rate 10000 --ids home` | 3 | 9974 | 4963 | 1158 | 8 | 14 | 20.8 | 2.9 | 7.1 | 0 | yes | 80723 |  |
| `hot-list --rate 10000 --ids random` | 1 | 9984 | 4954 | 941 | 7.3 | 14.8 | 24.4 | 2.7 | 9.3 | 0 | yes | 80855 |  |
| `hot-list --rate 10000 --ids random` | 2 | 9855 | 4943 | 965 | 7 | 13.5 | 19.6 | 2.6 | 7.7 | 0 | yes | 80149 |  |
| `hot-list --rate 10000 --ids random` | 3 | 10001 | 4987 | 987 | 6.5 | 12.3 | 20.9 | 2.4 | 7.2 | 0 | yes | 81009 |  |
| `hot-list --rate 40000 --ids home` | 1 | 32634 | 16126 | 2984 | 249.3 | 1005.1 | 1245.2 | 170.9 | 335.6 | 42768 | no | 271434 |  |
| `hot-list --rate 40000 --ids home` | 2 | 39919 | 19955 | 3597 | 13.6 | 28.3 | 39.4 | 4.6 | 13.1 | 0 | yes | 320141 |  |
| `hot-list --rate 40000 --ids home` | 3 | 39914 | 19893 | 3540 | 14.3 | 43 | 56.1 | 4.8 | 20.5 | 0 | yes | 321086 |  |
| `hot-list --rate 40000 --ids random` | 1 | 39908 | 20019 | 3082 | 11.8 | 25.6 | 53.2 | 4.8 | 18.4 | 0 | yes | 320765 |  |
| `hot-list --rate 40000 --ids random` | 2 | 39798 | 19879 | 3156 | 10.9 | 19.4 | 31.3 | 4.4 | 13.1 | 0 | yes | 319976 |  |
| `hot-list --rate 40000 --ids random` | 3 | 39882 | 19878 | 3107 | 12 | 109.9 | 278.8 | 4.9 | 62.7 | 0 | no | 320654 |  |
| `hot-put --rate 20000 --ids home` | 1 | 20005 | 20005 | 2346 | 13.2 | 23.4 | 39.7 | 0 | 0 | 0 | yes | 161008 |  |
| `hot-put --rate 20000 --ids home` | 2 | 19992 | 19992 | 2310 | 13.2 | 26.5 | 64.4 | 0 | 0 | 0 | yes | 161120 |  |
| `hot-put --rate 20000 --ids home` | 3 | 19953 | 19953 | 2220 | 14.3 | 26.7 | 37.1 | 0 | 0 | 0 | yes | 160622 |  |
| `hot-put --rate 20000 --ids random` | 1 | 20013 | 20013 | 1767 | 18.8 | 28.6 | 41.4 | 0 | 0 | 0 | yes | 161278 |  |
| `hot-put --rate 20000 --ids random` | 2 | 19992 | 19992 | 1829 | 18.2 | 32.7 | 48.7 | 0 | 0 | 0 | yes | 160966 |  |
| `hot-put --rate 20000 --ids random` | 3 | 19904 | 19904 | 1932 | 15.7 | 24.2 | 31.4 | 0 | 0 | 0 | yes | 160390 |  |

With `--duration 4s`. A `hot-update` commit waits 3 s behind 1,000 writers, so these runs cover only about two turns of each writer.

| Variant | Round | Transactions/s | Commits/s | Per core | Commit p50 | p99 | max | Read p50 | p99 | Failed | Within limits | Checked | One round |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `hot-put --rate 5000 --ids random` | 1 | 4969 | 4969 | 480 | 9 | 18.2 | 27 | 0 | 0 | 0 | yes | 30839 |  |
| `hot-put --rate 5000 --ids random` | 2 | 5054 | 5054 | 490 | 8.8 | 16.2 | 22.4 | 0 | 0 | 0 | yes | 31110 |  |
| `hot-put --rate 5000 --ids random` | 3 | 5045 | 5045 | 500 | 7.9 | 16 | 26.8 | 0 | 0 | 0 | yes | 31204 |  |
| `hot-list --members 100 --rate 90000 --max-outstanding 600` | 1 | 44459 | 22189 | 3782 | 17.7 | 29.8 | 41.4 | 7.4 | 18.8 | 181644 | no | 266457 |  |
| `hot-list --members 100 --rate 90000 --max-outstanding 600` | 2 | 48709 | 24248 | 4280 | 16.3 | 25.2 | 36.1 | 6.7 | 15.8 | 165294 | no | 294388 |  |
| `hot-list --members 100 --rate 90000 --max-outstanding 600` | 3 | 47208 | 23527 | 4228 | 16.7 | 27.6 | 36.7 | 6.9 | 17 | 171547 | no | 282764 |  |
| `hot-list --members 10000 --rate 90000 --max-outstanding 600` | 1 | 42222 | 21125 | 3205 | 19.6 | 31.8 | 39.9 | 6.9 | 17.2 | 190599 | no | 251435 |  |
| `hot-list --members 10000 --rate 90000 --max-outstanding 600` | 2 | 42843 | 21416 | 3369 | 19.6 | 30.3 | 40.6 | 6.7 | 16.3 | 188684 | no | 254039 |  |
| `hot-list --members 10000 --rate 90000 --max-outstanding 600` | 3 | 44300 | 22076 | 3600 | 18.6 | 30.6 | 47.3 | 6.6 | 16.3 | 182038 | no | 260816 |  |
| `hot-list --members 100000 --rate 90000 --max-outstanding 600` | 1 | 7891 | 3962 | 912 | 68.4 | 367.9 | 603.1 | 35.7 | 236.3 | 328809 | no | 54478 |  |
| `hot-list --members 100000 --rate 90000 --max-outstanding 600` | 2 | 10048 | 4999 | 1153 | 63.6 | 301.8 | 336.1 | 30.5 | 169.2 | 320120 | no | 63841 |  |
| `hot-list --members 100000 --rate 90000 --max-outstanding 600` | 3 | 11157 | 5565 | 1242 | 59.8 | 233.3 | 351.5 | 25.8 | 119.2 | 314272 | no | 69306 |  |
| `hot-update --rate 3000 --timeout 20s --max-outstanding 1` | 1 | 274 | 274 | 105 | 3.6 | 4.7 | 5.9 | 0 | 0 | 10902 | no | 2600 |  |
| `hot-update --rate 3000 --timeout 20s --max-outstanding 1` | 2 | 277 | 277 | 109 | 3.5 | 4.6 | 42.8 | 0 | 0 | 10915 | no | 2579 |  |
| `hot-update --rate 3000 --timeout 20s --max-outstanding 1` | 3 | 299 | 299 | 120 | 3.3 | 4.2 | 4.6 | 0 | 0 | 10788 | no | 2748 |  |
| `hot-update --rate 3000 --timeout 20s --max-outstanding 4` | 1 | 323 | 323 | 67 | 12.3 | 14.8 | 17.4 | 0 | 0 | 10845 | no | 2916 |  |
| `hot-update --rate 3000 --timeout 20s --max-outstanding 4` | 2 | 344 | 344 | 74 | 11.5 | 13.8 | 18 | 0 | 0 | 10575 | no | 3030 |  |
| `hot-update --rate 3000 --timeout 20s --max-outstanding 4` | 3 | 337 | 337 | 71 | 11.7 | 14.4 | 18.2 | 0 | 0 | 10514 | no | 2983 |  |
| `hot-update --rate 3000 --timeout 20s --max-outstanding 1000` | 1 | 301 | 301 | 64 | 3047.4 | 3344.4 | 3350.5 | 0 | 0 | 10696 | no | 3712 |  |
| `hot-update --rate 3000 --timeout 20s --max-outstanding 1000` | 2 | 305 | 305 | 64 | 2924.5 | 3321.9 | 3328 | 0 | 0 | 10808 | no | 3751 |  |
| `hot-update --rate 3000 --timeout 20s --max-outstanding 1000` | 3 | 309 | 309 | 65 | 2983.9 | 3246.1 | 3250.2 | 0 | 0 | 10767 | no | 3755 |  |

## Comparison, commit `b018436`

One run per workload and system, with `compare --duration 4s --workloads NAME`, after one warm-up benchmark of Jubilee's `boards`.
**The host was contended during `peer-uniform`:** the virtual CPUs together waited for it 14.5 s in 93 s. Which system that slowed is unknown;
Jubilee's peak was 24% below its [earlier run](peers.md), and those of the peers were 6% to 7% above theirs. It was not rerun. The waits
were 3.3 s for `peer-write`, 5.0 s for `hot-list`, and under 1 s for the others.

Cells are transactions/s; commit p50/p99; read p50/p99. The only closed loop with failures was the classic design's `hot-list` at 2,048,
with 209. The per-core and open-loop figures are in [docs/comparisons.md](../docs/comparisons.md). PostgreSQL is not checked.

| Workload | System | 32 in progress | 256 | 2,048 | Checked |
|---|---|---|---|---|---|
| `peer-mix` | Jubilee | 8183; 5.8/9.7; 2.6/7.7 | 28575; 11.1/18.2; 7.1/16.7 | 51442; 39.6/84.5; 39.6/88.5 | 617019 |
| `peer-mix` | PostgreSQL | 8086; 10.1/43.5; 0.3/0.6 | 8006; 105.1/138.5; 0.3/0.7 | 7838; 844.3/927.2; 0.3/0.7 | 0 |
| `peer-mix` | etcd | 9068; 3.1/6.7; 3.5/6.8 | 19360; 10.7/22.1; 13.7/26.5 | 20120; 74.6/126.1; 108.9/185.5 | 235652 |
| `peer-write` | Jubilee | 4584; 6.8/12.2; 0/0 | 17660; 14.4/24.4; 0/0 | 29062; 69.0/127.2; 0/0 | 405485 |
| `peer-write` | PostgreSQL | 2612; 10.4/36.8; 0/0 | 2570; 98.5/135.6; 0/0 | 2788; 735.7/768.5; 0/0 | 0 |
| `peer-write` | etcd | 6767; 4.3/12.0; 0/0 | 9082; 27.3/41.0; 0/0 | 8329; 229.5/308.2; 0/0 | 189470 |
| `peer-uniform` | Jubilee | 8054; 6.6/12.6; 2.7/6.1 | 37372; 10.8/19.0; 4.8/10.1 | 70904; 36.1/129.6; 20.0/97.5 | 859748 |
| `peer-uniform` | PostgreSQL | 33796; 2.1/4.2; 0.3/1.1 | 45931; 14.0/39.4; 0.7/6.6 | 46000; 143.2/177.7; 0.6/9.1 | 0 |
| `peer-uniform` | etcd | 9932; 2.8/6.1; 3.2/6.7 | 20931; 9.9/22.0; 12.6/27.1 | 20222; 76.5/112.5; 110.5/164.2 | 300251 |
| `boards` | Jubilee | 6870; 6.4/10.9; 2.7/5.0 | 23618; 12.1/37.1; 5.6/25.4 | 41926; 51.9/156.5; 33.0/129.6 | 523246 |
| `boards` | classic | 5806; 7.2/28.1; 2.6/8.1 | 8020; 9.6/1366.0; 3.6/13.6 | 11875; 12.3/3098.6; 5.0/26.5 | 155518 |
| `boards-orphans` | Jubilee | 6693; 6.3/10.5; 2.8/5.6 | 28075; 11.8/21.9; 5.3/13.5 | 48748; 47.6/109.2; 28.3/94.5 | 618779 |
| `boards-orphans` | classic | 5453; 6.9/54.2; 2.5/7.7 | 7894; 9.7/1212.4; 3.7/14.3 | 11592; 12.5/3119.1; 5.0/25.0 | 137975 |
| `hot-list` | Jubilee | 7144; 6.8/10.3; 2.1/4.5 | 29745; 12.2/19.9; 4.5/8.8 | 40246; 67.3/129.7; 29.3/76.2 | 645796 |
| `hot-list` | PostgreSQL | 22866; 2.2/4.7; 0.3/1.9 | 32038; 13.5/41.0; 0.4/5.0 | 33828; 116.6/157.1; 0.4/4.6 | 0 |
| `hot-list` | etcd | 8153; 3.4/8.1; 3.9/10.5 | 19519; 11.2/26.3; 13.1/31.2 | 23430; 72.1/129.5; 104.8/179.6 | 395809 |
| `hot-list` | classic | 691; 89.3/98.4; 1.7/3.3 | 601; 814.1/831.5; 1.7/3.5 | 670; 4984.8/5005.3; 1.7/3.9 | 27153 |

## `boards`, tag `baseline` and commit `b018436`

**The host was contended during round 1.** The virtual CPUs together waited for it 13 s during the baseline's 32 s run, and 23 s
during the 135 s suite of `b018436`. In rounds 2 and 3 they waited under 1 s and 3 to 4 s. Round 1 has the worst saturation figure of both
commits and the one miss at 60,000/s. It is counted like the others.

Saturation with 1,000 in progress:

| Variant | Round | Transactions/s | Commits/s | Per core | Commit p50 | p99 | max | Read p50 | p99 | Failed | Within limits | Checked | One round |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `baseline` | 1 | 18687 | 9341 | 719 | 74.8 | 166 | 910.3 | 27.4 | 111.8 | 813953 | no | 252287 | 90.7% |
| `baseline` | 2 | 20641 | 10308 | 776 | 68.8 | 144.6 | 651.8 | 24.1 | 94 | 792476 | no | 276036 | 91.1% |
| `baseline` | 3 | 20149 | 10076 | 763 | 71.4 | 160 | 2224.1 | 21.2 | 95.9 | 798820 | no | 275042 | 91.7% |
| `b018436` | 1 | 57919 | 28915 | 2596 | 20.1 | 62.8 | 208.1 | 8.9 | 44.2 | 419352 | no | 757644 | 93.2% |
| `b018436` | 2 | 68313 | 34086 | 2876 | 18.4 | 39.9 | 146.9 | 8.1 | 26 | 315358 | no | 901001 | 93.4% |
| `b018436` | 3 | 69896 | 34913 | 2931 | 18.2 | 37.3 | 237.2 | 8 | 25 | 299183 | no | 915649 | 93.5% |

Is 1,000 fair to both? The warm-up benchmarks used `--max-outstanding 4000 --warmup 2s --duration 6s`. Neither commit exceeded its median
at 1,000, and commit p99 rose about fivefold. These are single runs on a new VM, and no bound below 1,000 was tried.

| Variant | Round | Transactions/s | Commits/s | Per core | Commit p50 | p99 | max | Read p50 | p99 | Failed | Within limits | Checked | One round |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `baseline` | 1 | 18520 | 9283 | 678 | 251.5 | 751.6 | 2705.4 | 137.1 | 534.5 | 490873 | no | 143693 | 75.5% |
| `b018436` | 1 | 61602 | 30781 | 2566 | 64.7 | 223.5 | 1240.1 | 38.8 | 198 | 230302 | no | 490755 | 77.3% |

Open loop, by offered rate:

| Variant | Round | Transactions/s | Commits/s | Per core | Commit p50 | p99 | max | Read p50 | p99 | Failed | Within limits | Checked | One round |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `30000` | 1 | 30015 | 14974 | 1980 | 10.8 | 24.8 | 76.5 | 4.9 | 14.1 | 0 | yes | 312608 | 98.8% |
| `30000` | 2 | 29943 | 14986 | 2058 | 10.2 | 23 | 67 | 4.6 | 12.7 | 0 | yes | 311755 | 98.9% |
| `30000` | 3 | 29924 | 14898 | 2081 | 10.1 | 22.2 | 54 | 4.6 | 12.8 | 0 | yes | 311634 | 98.7% |
| `50000` | 1 | 49898 | 24931 | 2385 | 13.7 | 33.2 | 141.2 | 5.9 | 20.9 | 0 | yes | 511455 | 96.7% |
| `50000` | 2 | 49867 | 24927 | 2476 | 12 | 37.9 | 109.8 | 5.4 | 21.7 | 0 | yes | 511547 | 97.0% |
| `50000` | 3 | 49980 | 24993 | 2412 | 12.3 | 39.6 | 118.6 | 5.5 | 20.5 | 0 | yes | 512465 | 96.9% |
| `60000` | 1 | 60345 | 30170 | 2671 | 17.5 | 90.3 | 355.3 | 7.5 | 59.7 | 1 | no | 611939 | 93.9% |
| `60000` | 2 | 59951 | 29926 | 2707 | 13.8 | 33.2 | 184.8 | 6.1 | 20.6 | 0 | yes | 612015 | 95.8% |
| `60000` | 3 | 59964 | 29956 | 2687 | 14.2 | 38.3 | 233.5 | 6.1 | 24.5 | 0 | yes | 613005 | 95.6% |

Interfaces, at saturation with 200,000 keys. The library uses home IDs and the others random IDs, which are their defaults.

| Variant | Round | Transactions/s | Commits/s | Per core | Commit p50 | p99 | max | Read p50 | p99 | Failed | Within limits | Checked | One round |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `library` | 1 | 63350 | 31679 | 2711 | 20.2 | 43.5 | 385.3 | 8.8 | 27.9 | 147323 | no | 379621 | 88.5% |
| `library` | 2 | 66919 | 33447 | 2827 | 18.9 | 42.2 | 267.8 | 8.4 | 26.5 | 132138 | no | 395181 | 88.3% |
| `library` | 3 | 65727 | 32720 | 2774 | 19.5 | 42.9 | 369.4 | 8.5 | 25.8 | 137240 | no | 390131 | 88.9% |
| `grpc` | 1 | 45860 | 22794 | 1829 | 25.7 | 64.6 | 4065.3 | 14.4 | 42.5 | 217252 | no | 277952 | 86.3% |
| `grpc` | 2 | 47651 | 23765 | 1868 | 24.4 | 73.7 | 3551.2 | 13.4 | 38 | 209155 | no | 290376 | 86.4% |
| `grpc` | 3 | 46951 | 23453 | 1841 | 25 | 61 | 3016.7 | 13.9 | 39.7 | 212850 | no | 283648 | 86.1% |
| `grpc-unary` | 1 | 26432 | 13217 | 1062 | 39.8 | 90.8 | 3354.6 | 31.6 | 55.6 | 294014 | no | 161269 | 95.6% |
| `grpc-unary` | 2 | 27556 | 13713 | 1104 | 38.1 | 85.6 | 2252.8 | 30.9 | 52.2 | 289370 | no | 166682 | 95.3% |
| `grpc-unary` | 3 | 27164 | 13590 | 1086 | 38.4 | 90.7 | 2328.6 | 30.8 | 57.3 | 290338 | no | 164703 | 95.7% |
| `json` | 1 | 36246 | 18079 | 1385 | 32.4 | 95.8 | 3813.4 | 17.6 | 52.4 | 254550 | no | 211953 | 83.4% |
| `json` | 2 | 36430 | 18218 | 1381 | 32.7 | 84.9 | 3420.2 | 17.6 | 52.3 | 253764 | no | 217249 | 83.6% |
| `json` | 3 | 36426 | 18204 | 1377 | 32.5 | 83.1 | 3950.6 | 17.6 | 53.1 | 254614 | no | 214626 | 83.1% |

## Faults under load

Those runs are not repeated here: `docs/performance.md` lists each one, and [cut-off-shard.md](cut-off-shard.md) discusses the misses.
