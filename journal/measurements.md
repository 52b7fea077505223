# Raw rows of the published figures

Every run behind [results-e4c8eb3.md](results-e4c8eb3.md), which has the commands.
Each section ran on a new, otherwise idle 32-core AMD EPYC VM, whose host had other tenants. Latencies are in ms, and 0 means that the
workload has no reads. No run here had a violation. Case names are those of `benchmarks/measure.sh` in e4c8eb3, and the runs of a case are in order.

## Interfaces, list sizes, a pause, killed clients and idle cost, commit `5ba868c`

The virtual CPUs together waited 55, 32 and 833 s for the host in the three rounds. The library ran first in each, so in the third it escaped the contention that lowered the shares.

| Case | Transactions/s | Commits/s | Per core | Commit p50/p99/max | Read p50/p99 | One round, % | Failed/shed | Within limits | Checked | Steal, % |
|---|---|---|---|---|---|---|---|---|---|---|
| via:library | 46854 | 23363 | 2538 | 29/64/339 | 11.2/32.3 | 94.9 | 0/265174 | no | 333332 | 6 |
| via:library | 52618 | 26278 | 2712 | 24.6/64.5/248 | 10.3/32.1 | 94.3 | 0/235718 | no | 370916 | 2 |
| via:library | 54262 | 27197 | 2876 | 24.2/52.7/368 | 10.1/26 | 94.4 | 0/227376 | no | 384300 | 2 |
| via:grpc | 42808 | 21350 | 1844 | 29.3/61.1/296 | 14.8/34.6 | 92.7 | 0/285223 | no | 302051 | 1 |
| via:grpc | 47324 | 23577 | 2008 | 25.8/66.6/386 | 13.4/33.3 | 92.6 | 0/262375 | no | 333835 | 0 |
| via:grpc | 33586 | 16836 | 1736 | 37.5/106/569 | 16.8/53.9 | 93.2 | 0/331568 | no | 254328 | 9 |
| via:grpc-unary | 31194 | 15594 | 1357 | 36.4/87/389 | 24/50.6 | 95.8 | 0/343873 | no | 218616 | 2 |
| via:grpc-unary | 31842 | 15905 | 1361 | 35.4/78.9/243 | 24.2/47 | 96.2 | 0/340317 | no | 224126 | 1 |
| via:grpc-unary | 25922 | 12863 | 1327 | 46.7/110/397 | 26/59.4 | 95.9 | 0/369488 | no | 183766 | 12 |
| via:json | 32903 | 16409 | 1344 | 38.3/89.2/381 | 18.9/49.4 | 91.9 | 0/334188 | no | 226691 | 2 |
| via:json | 33106 | 16547 | 1354 | 37.8/94.6/485 | 18.7/51.3 | 92.2 | 0/334946 | no | 226345 | 2 |
| via:json | 19118 | 9526 | 1073 | 65.6/270/590 | 28.5/224 | 92.7 | 0/404306 | no | 134601 | 17 |
| members:100 | 42494 | 21235 | 4040 | 19.4/28.2/152 | 7.4/13.5 | 99.9 | 0/237358 | no | 294594 | 0 |
| members:100 | 43089 | 21568 | 4154 | 19/28.7/73.7 | 7.2/14.1 | 99.9 | 0/234341 | no | 298379 | 0 |
| members:100 | 34721 | 17281 | 3529 | 24.7/37.5/106 | 8.5/16.8 | 99.9 | 0/275266 | no | 245221 | 6 |
| members:10000 | 40371 | 20238 | 3389 | 20.5/35.5/71.2 | 7.5/16.1 | 100 | 0/247090 | no | 281001 | 0 |
| members:10000 | 40270 | 20114 | 3425 | 20.5/33.8/147 | 7.6/16.8 | 100 | 0/247741 | no | 280099 | 0 |
| members:10000 | 27768 | 13842 | 2580 | 30.6/66.7/216 | 9.6/32 | 100 | 0/311598 | no | 195459 | 14 |
| members:100000 | 14092 | 7016 | 1392 | 51.7/156/221 | 21.7/103 | 99.8 | 0/379744 | no | 99818 | 0 |
| members:100000 | 14004 | 7030 | 1473 | 53.2/145/367 | 22.2/90.8 | 100 | 0/380172 | no | 94742 | 0 |
| members:100000 | 9078 | 4532 | 1134 | 79.2/221/292 | 32.6/169 | 99.8 | 0/405373 | no | 65426 | 10 |

Scenarios ran with `BENCH_FLAGS="--duration 18s"`. Triples are before/during/after, for the unaffected transactions. The outcome of a pause is the seconds until the shards
served, the failures of affected transactions and their commit p99 afterwards; then the catch-up's seconds, commit p99 and read p99. That of a crash is the fewest and most commits in flight at a kill.

| Case | Transactions/s | Commit p99 | Read p99 | Failed | Oldest undecided, s | Node MiB | Outcome | Checked | Steal, % |
|---|---|---|---|---|---|---|---|---|---|
| pause:boards:42000 | 18325/18288/18266 | 33.7/64.6/34.5 | 17/66.9/17.5 | 0/0/0 | 2.2 | 822/979/1023 | 0.91/0/39.5; 2.3/39.5/19.9 | 887217 | 0 |
| pause:boards:42000 | 17545/17516/17505 | 34.2/53.9/38.2 | 18.4/36.1/19.5 | 0/0/0 | 1.9 | 823/1014/1041 | 0.83/0/46.7; 2.3/44.2/23.3 | 883761 | 0 |
| pause:boards:42000 | 14405/15134/14260 | 931/728/378 | 735/580/271 | 27964/21102/24886 | 1.84 | 955/1028/1052 | 1.1/118404/452; 1.13/399/288 | 676376 | 29 |
| client-crash:hot-list:10000 | 9982/10085/10054 | 12.4/14.6/12.2 | 5.6/6.6/5.5 | 0/0/0 | 1.22 | 801/826/831 | 300/300 | 214686 | 0 |
| client-crash:hot-list:10000 | 9993/10023/9982 | 15.4/16.2/13 | 6.2/7.7/5.9 | 0/0/0 | 1.22 | 812/825/825 | 293/300 | 213894 | 0 |
| client-crash:hot-list:10000 | 9964/9990/10036 | 39.6/164/26.1 | 14.2/108/9.3 | 0/0/0 | 1.25 | 724/737/752 | 299/300 | 213806 | 13 |

The read p99 during a pause was 1.23 times normal in the one run of `a45562e`. That pause lasted 10 s, so its outage was a smaller part of the phase than here. Whether
that or a change of the code explains the rise was not tested.

| `benchmarks/idle.sh`: start, ms | Percent of a core, median/maximum | Resident MiB, median/maximum |
|---|---|---|
| 4117 | 1.33/1.8 | 66.78/90.45 |
| 4189 | 1.33/1.87 | 66.84/89.03 |
| 9466 | 1.33/1.73 | 67.25/88.82 |

## Hot keys, orphans, a cut-off shard and overload, commit `597aef0`

The virtual CPUs together waited 56, 70 and 8 s for the host in the three rounds. With random IDs, `hot-put` at 20,000/s had a commit p99 of 24 to 33 ms on `c77be54`, and now exceeds
the limit with no steal time. The two commits were not timed alternately, and the cause was not profiled.

| Case | Transactions/s | Commits/s | Per core | Commit p50/p99/max | Read p50/p99 | One round, % | Failed/shed | Within limits | Checked | Steal, % |
|---|---|---|---|---|---|---|---|---|---|---|
| hot-update:4 | 285 | 285 | 85.4 | 14/18.3/19.2 | 0/0 | 0 | 0/13501 | no | 2909 | 1 |
| hot-update:4 | 373 | 373 | 109 | 10.7/12.8/14.1 | 0/0 | 0 | 0/13199 | no | 3464 | 0 |
| hot-update:4 | 301 | 301 | 87.7 | 13.2/16.5/18.3 | 0/0 | 0 | 0/13441 | no | 3042 | 0 |
| hot-update:1000 | 276 | 276 | 74.6 | 3570/3652/3656 | 0/0 | 0 | 0/13506 | no | 3841 | 0 |
| hot-update:1000 | 322 | 322 | 87.7 | 3052/3115/3123 | 0/0 | 0 | 0/13287 | no | 4159 | 0 |
| hot-update:1000 | 305 | 305 | 83 | 3131/3310/3312 | 0/0 | 0 | 0/13257 | no | 4003 | 0 |
| hot-list:10000:home | 10007 | 5000 | 1064 | 9.4/17.2/60.2 | 3.1/7.2 | 100 | 0/0 | yes | 71074 | 0 |
| hot-list:10000:home | 10057 | 5036 | 1103 | 8.3/14.1/57.7 | 3/6.1 | 100 | 0/0 | yes | 71256 | 0 |
| hot-list:10000:home | 10020 | 4972 | 1108 | 8.4/14.3/61.2 | 2.9/6 | 100 | 0/0 | yes | 71161 | 0 |
| hot-list:10000:random | 10055 | 5006 | 945 | 8.5/15.2/55.9 | 2.8/7.4 | 100 | 0/0 | yes | 71198 | 3 |
| hot-list:10000:random | 9919 | 4966 | 873 | 6.4/12.2/20.2 | 2.1/6.3 | 100 | 0/0 | yes | 70803 | 0 |
| hot-list:10000:random | 10004 | 5010 | 898 | 6.6/13.3/57.3 | 2.2/6.8 | 100 | 0/0 | yes | 71043 | 0 |
| hot-list:40000:home | 39835 | 19911 | 3349 | 23/48.1/214 | 7.7/20.9 | 100 | 0/0 | yes | 280250 | 3 |
| hot-list:40000:home | 39902 | 19890 | 3616 | 18.7/31.4/71.1 | 6.7/13.7 | 100 | 0/0 | yes | 280373 | 0 |
| hot-list:40000:home | 39951 | 19974 | 3484 | 19.5/40.3/168 | 7/19.5 | 100 | 0/0 | yes | 280554 | 0 |
| hot-list:40000:random | 39998 | 20009 | 3310 | 15.3/30/125 | 6.9/20.3 | 99.9 | 0/0 | yes | 281179 | 0 |
| hot-list:40000:random | 39964 | 19991 | 3505 | 13.8/23.3/179 | 6.3/14.4 | 100 | 0/0 | yes | 280815 | 0 |
| hot-list:40000:random | 39943 | 19992 | 3503 | 13.8/23.7/122 | 6.3/14.2 | 100 | 0/0 | yes | 280402 | 0 |
| hot-put:20000:home | 19972 | 19972 | 2153 | 16.9/30.8/112 | 0/0 | 0 | 0/0 | yes | 140555 | 0 |
| hot-put:20000:home | 19898 | 19898 | 2359 | 15.5/25.6/80.8 | 0/0 | 0 | 0/0 | yes | 140511 | 0 |
| hot-put:20000:home | 20089 | 20089 | 2182 | 17/27.5/136 | 0/0 | 0 | 0/0 | yes | 141083 | 0 |
| hot-put:20000:random | 20015 | 20015 | 2004 | 17/69.1/134 | 0/0 | 0 | 0/0 | no | 141397 | 0 |
| hot-put:20000:random | 20024 | 20024 | 2197 | 15.6/51.6/123 | 0/0 | 0 | 0/0 | no | 141054 | 0 |
| hot-put:20000:random | 20003 | 20003 | 2061 | 16.1/62.9/136 | 0/0 | 0 | 0/0 | no | 141039 | 0 |

Scenarios ran with `BENCH_FLAGS="--duration 18s"`, and triples are as above. The outcome of `orphans` is the abandoned commits, and that of `overload` the refusals' p50, p99 and count. That of a cut is:
seconds until the shard served; failures of affected transactions; errors that did not name it; the longest overrun of a deadline in ms; the most blocked keys; those blocked at the end.

| Case | Transactions/s | Commit p99 | Read p99 | Failed | Oldest undecided, s | Node MiB | Outcome | Checked | Steal, % |
|---|---|---|---|---|---|---|---|---|---|
| orphans:boards:20000 | 20037/19941/20022 | 29.6/23.9/22.4 | 12.7/12.5/10.6 | 0/0/0 | 1.26 | 766/771/773 | 1800 | 425694 | 1 |
| orphans:boards:20000 | 19975/20017/19998 | 23.1/22.8/20.7 | 11.1/11.4/9.6 | 0/0/0 | 1.26 | 793/794/796 | 1737 | 425755 | 0 |
| orphans:boards:20000 | 20052/20036/19992 | 24.1/24.3/21.8 | 11.7/12.6/9.8 | 0/0/0 | 1.26 | 776/781/784 | 1795 | 426086 | 0 |
| orphans:hot-list:10000 | 10028/9966/9900 | 14.6/15.9/13.6 | 6.3/6.8/6.2 | 0/0/0 | 1.25 | 824/843/864 | 1757 | 214507 | 0 |
| orphans:hot-list:10000 | 9938/10007/9988 | 13.3/12.8/13.1 | 5.8/5.7/5.7 | 0/0/0 | 1.25 | 823/825/838 | 1840 | 214901 | 0 |
| orphans:hot-list:10000 | 9923/10009/10034 | 17.1/14.2/14.3 | 6.7/6.6/6.6 | 0/0/0 | 1.25 | 781/784/806 | 1736 | 215042 | 0 |
| cut-shard:home | 19020/18986/18932 | 27.1/24.2/27.1 | 13.4/11.8/13.3 | 0/1/0 | 6.2 | 888/908/938 | 6/973/0/4.3/6/4 | 422036 | 0 |
| cut-shard:home | 19030/19084/19065 | 27.1/25.9/28.6 | 13.2/12.8/14.3 | 0/0/0 | 5.8 | 907/915/931 | 6/1178/0/4.2/2/1 | 423168 | 0 |
| cut-shard:home | 18978/18917/19001 | 29.8/25.6/27.1 | 15.2/12.9/13.2 | 0/0/0 | 1.25 | 899/912/937 | 6/1095/0/3.8/0/0 | 422282 | 0 |
| cut-shard:random | 18940/18882/18872 | 27.9/26.7/30 | 15/15.1/15.8 | 0/1/0 | 5.8 | 899/915/948 | 6/1183/0/4/14/9 | 421882 | 0 |
| cut-shard:random | 18871/18807/18790 | 31.5/30.5/32.5 | 17/16.3/16.9 | 0/0/0 | 5.9 | 892/907/958 | 6/1255/0/5.8/3/2 | 421631 | 0 |
| cut-shard:random | 18939/18890/18821 | 27.9/28.5/29.5 | 15.1/16.8/14.9 | 0/0/0 | 5.9 | 901/914/947 | 6/1199/0/5.8/2/1 | 422786 | 0 |
| overload:hot-list:45000 | 44898/67757/45684 | 36.9/218/30.8 | 17.3/192/15.3 | 0/129260/462 | 1.27 | 856/908/924 | 0.15/4.7/129260 | 1089046 | 0 |
| overload:hot-list:45000 | 45076/56182/45512 | 69.2/247/40.8 | 31.7/224/20.3 | 0/198551/1073 | 1.28 | 831/852/854 | 0.16/17.9/198551 | 1020332 | 0 |
| overload:hot-list:45000 | 44920/64509/45400 | 35.7/199/49.8 | 16/174/32 | 0/149846/163 | 1.26 | 862/915/903 | 0.15/5.3/149846 | 1067725 | 0 |
| overload:boards:65000 | 64863/78089/66940 | 50/736/60.9 | 27.5/639/38.3 | 1/293849/2385 | 1.3 | 914/1061/1081 | 8.2/369/293849 | 1459282 | 0 |
| overload:boards:65000 | 65058/50028/58605 | 105/1938/892 | 58.8/1880/844 | 3/436420/79936 | 1.29 | 930/971/1017 | 299/1391/436420 | 1243068 | 6 |
| overload:boards:65000 | 65059/76821/65526 | 50.3/1416/47.9 | 27.8/1357/29 | 0/304854/6307 | 1.36 | 922/1090/1092 | 7.8/1105/304854 | 1444764 | 0 |

## Load and peers, commits `99d4c15` and `c289722`

The `boards` runs are in the order in which they ran; the second rate was to be 68,000/s if the first two had kept the limits. The host became contended afterwards: the
virtual CPUs waited 1,074 s in all. The saturation runs lasted 5 s, and time remained for only two pairs.

| Case | Transactions/s | Commits/s | Per core | Commit p50/p99/max | Read p50/p99 | One round, % | Failed/shed | Within limits | Checked | Steal, % |
|---|---|---|---|---|---|---|---|---|---|---|
|boards:60000|59927|29909|2612|26.7/73.4/438|12.1/43|96.4|0/0|no|1991683|0|
|boards:60000|59928|29936|2548|26.6/90.2/612|12.1/53.9|96.2|0/0|no|1989632|0|
|boards:50000|49902|24922|2446|21.9/50/382|10.2/29|97.7|0/0|no|1661209|0|
|boards:60000|59927|29921|2553|27.4/114/742|12.3/71|95.9|0/0|no|1992100|0|
|boards:50000|49894|24906|2588|20.8/46.9/330|9.8/26.9|97.9|0/0|no|1660701|0|
|boards:50000|49989|24918|3076|17.9/34.6/346|8.6/19|98.3|0/0|yes|1664069|0|
|saturation of baseline|8784|4416|410|169/334/979|46.5/195|91.5|0/457170|no|82817|13|
|saturation|23598|11759|1366|58.2/151/602|20.6/88.9|98|0/382187|no|202581|14|
|saturation of baseline|8570|4234|415|170/369/1063|49.7/236|91.1|0/458680|no|74826|18|
|saturation|23240|11651|1375|58.4/159/796|20/95.6|97.9|0/383163|no|184099|16|

Closed loops, as transactions/s, per core, commit p99 and failures. The three rounds had 64, 111 and 52 s of steal time.

| Workload | System | 2,048 in progress | 8,192 |
|---|---|---|---|
| peer-mix | jubilee | 78017/5145/70/0; 29094/2236/344/0; 33331/2426/150/0 | 94021/5031/139/0; 26405/1865/3566/835; 32230/2001/458/0 |
| peer-mix | etcd | 9678/895/243/0; 7941/661/286/0; 10681/953/231/0 | 8720/796/1016/0; 5837/604/1257/0; 8120/782/1009/0 |
| peer-write | jubilee | 14329/1114/352/0; 13956/1118/244/0; 17245/1272/210/0 | 15999/1161/937/0; 16352/1175/1153/0; 18346/1265/797/0 |
| peer-write | etcd | 5162/542/433/0; 4977/525/484/0; 5160/511/466/0 | 3644/233/2247/88967; 3627/256/2281/65496; 4214/269/2010/84653 |

`boards` on `c289722`, with 3 s of steal time and no failure. A comparison with both peers preceded it; my timeout of 520 s ended that before it wrote its results.

| System | 32 in progress | 256 | 2,048 |
|---|---|---|---|
| jubilee | 7072/618/12; 7492/661/10; 7539/653/10 | 21724/2251/30; 21810/2223/28; 22208/2246/27 | 46444/3124/128; 52888/3461/197; 55283/3580/107 |
| classic | 5580/478/38; 5860/502/32; 6332/543/30 | 8459/744/1229; 8213/698/1286; 8561/760/1165 | 10206/949/3254; 10673/1025/3019; 10756/1017/3000 |

## Return of a node, commit `a45562e`

Triples are as in the next section. The outcome is: seconds until the shards served; failures of affected transactions; their commit p99 afterwards. The catch-up is
its seconds, commit p99 and read p99. "Unlimited" is the same commit without changes 6 and 7 of [failover-under-load.md](failover-under-load.md); it alternated with `kill`.

| Case | Transactions/s | Commit p99 | Read p99 | Failed | Oldest undecided, s | Node MiB | Outcome | Catch-up | Checked | Steal, % |
|---|---|---|---|---|---|---|---|---|---|---|
| kill:boards:42000, unlimited | 18699/18720/18735 | 34.8/35.7/73 | 17.7/19.1/37.2 | 0/0/0 | 1.26 | 836/941/1830 | 0.06/0/82 | 2/95/57.5 | 1391154 | 0 |
| kill:boards:42000, unlimited | 18485/18508/18600 | 31.9/35.6/68.2 | 16.3/19.3/32.4 | 0/0/0 | 1.26 | 837/941/2024 | 0.08/0/78.8 | 1.83/101/56 | 1389250 | 0 |
| kill:boards:42000, unlimited | 18714/18771/18852 | 30.8/32.5/67.8 | 16.3/17.2/31.7 | 0/0/0 | 1.25 | 827/945/1925 | 0.05/0/77.6 | 1.76/92/50.4 | 1390101 | 0 |
| kill:boards:42000 | 18954/18912/18969 | 30.8/33.4/33.9 | 16.2/18/17.9 | 0/0/0 | 1.26 | 838/919/1024 | 0.06/0/38.9 | 4.4/37.7/19.8 | 1389567 | 0 |
| kill:boards:42000 | 18745/18680/18698 | 32.4/34.8/36.4 | 17.1/18.4/18.9 | 0/0/0 | 1.26 | 819/944/1052 | 0.06/0/40.9 | 4.9/41.5/22 | 1389795 | 0 |
| kill:boards:42000 | 18800/18862/18798 | 45.7/37.8/45.8 | 20.9/19.9/22.4 | 0/0/0 | 1.26 | 842/942/1041 | 0.08/0/52.7 | 4.5/52.7/26.2 | 1389436 | 2 |
| pause:boards:42000 | 19091/19105/19157 | 31/35.9/33.8 | 16/19.7/17.2 | 0/0/0 | 1.72 | 827/984/1027 | 0.88/0/37.8 | 3.9/37.9/19.5 | 1389100 | 0 |
| wipe:42000:128, 18 s | 18999/18970/18960 | 30.4/33/32.1 | 15.9/16.3/16.2 | 0/0/0 | 1.26 | 1752/1973/2151 | 0.01/0/37.2 | 3.5/34.3/17.5 | 852393 | 0 |

## Faults, commit `b31d451`

Triples are before/during/after, for the unaffected transactions. The outcome is: seconds until the shards served; failures of affected transactions;
errors that named no affected shard; the longest overrun of a deadline in ms; the most blocked keys; those blocked at the end. The virtual CPUs
together waited 57 s for the host during the first kill and pause, and under 6 s in each other pair. An untimed saturation run came first, at 49,654/s with 7% steal.

| Case | Transactions/s | Commit p99 | Read p99 | Failed | Oldest undecided, s | Node MiB | Outcome | Checked | Steal, % |
|---|---|---|---|---|---|---|---|---|---|
| cut-shard:home | 18696/18702/18788 | 27.2/24.3/25.8 | 14.9/12.3/13.8 | 0/0/0 | 4.4 | 914/932/974 | 10/6390/0/6.6/2/0 | 658314 | 0 |
| cut-shard:home | 18564/18527/18479 | 23.4/21.8/22.8 | 11.9/11.1/11.8 | 0/0/0 | 1.25 | 942/956/984 | 10/7475/4/5.8/0/0 | 657382 | 0 |
| cut-shard:home | 18806/18852/18843 | 22.4/22.3/22.1 | 11.2/11.6/11.7 | 0/0/0 | 1.87 | 918/941/977 | 10/5640/0/8.2/1/0 | 656853 | 0 |
| cut-shard:random | 18827/18807/18863 | 25.7/24.1/24.2 | 14/13.2/13.7 | 0/0/0 | 1.25 | 911/952/991 | 10/5833/1/6.4/0/0 | 658733 | 0 |
| cut-shard:random | 18789/18832/18805 | 23.8/22.7/23.7 | 12.9/12.5/13.2 | 0/1/0 | 9.8 | 920/950/997 | 10/5896/0/8.8/18/5 | 657750 | 0 |
| cut-shard:random | 18826/18864/18807 | 23.4/22.2/22.1 | 13.1/12/12.4 | 0/0/0 | 1.25 | 924/953/992 | 10/5751/4/6.6/0/0 | 658024 | 0 |
| kill:boards:42000 | 18315/18318/18288 | 30.8/31.1/104 | 15.1/16.8/52.4 | 0/0/0 | 1.25 | 843/956/1543 | 0.08/0/0/0/0/0 | 1388743 | 2 |
| kill:boards:42000 | 18737/18745/18767 | 26.4/27.2/93.8 | 14/15.2/44.9 | 0/0/0 | 1.25 | 832/948/1421 | 0.07/0/0/0/0/0 | 1387496 | 0 |
| kill:boards:42000 | 18022/18093/18110 | 28/34/70 | 14.3/19.9/33.2 | 1/0/0 | 1.25 | 833/1014/1551 | 0.13/0/0/0/0/0 | 1389618 | 0 |
| pause:boards:42000 | 18477/18549/18548 | 32.6/32/56.5 | 16.6/18.4/26.9 | 0/0/0 | 1.25 | 834/1006/1751 | 0.81/0/0/0/1/0 | 1389964 | 1 |
| pause:boards:42000 | 18345/18334/18356 | 26.8/32.8/78.3 | 14.1/18.6/37.6 | 0/0/0 | 1.25 | 832/1065/1415 | 0.71/0/0/0/0/0 | 1390751 | 0 |
| pause:boards:42000 | 18624/18591/18608 | 26.2/31.1/57.3 | 14.3/17.5/25.9 | 0/0/0 | 1.54 | 848/1041/1345 | 0.76/0/0/0/0/0 | 1389103 | 0 |

The tail now holds during each fault. It rises when the node returns, which the earlier runs did not report. That has not been profiled.

## Load, commits `ea9d64a` and `89ff122`

`boards` and `hot-list` ran on `ea9d64a`, and the rest on `89ff122` and a second VM. Runs of 8 s had met the limits at 60,000/s twice in three;
runs of 30 s never did. The host waits in those three rounds were 10, 1 and 23 s, so contention does not explain the second miss.

| Case | Transactions/s | Commits/s | Per core | Commit p50/p99/max | Read p50/p99 | One round, % | Failed/shed | Within limits | Checked | Steal, % |
|---|---|---|---|---|---|---|---|---|---|---|
| boards:30000 | 29927 | 14955 | 1970 | 13.6/29.6/150 | 6.1/15.2 | 98.9 | 0/0 | yes | 1001059 | 2 |
| boards:30000 | 29912 | 14920 | 2110 | 12.4/23.4/114 | 5.8/12.6 | 99.1 | 0/0 | yes | 1000398 | 0 |
| boards:30000 | 29984 | 14972 | 1985 | 13/26/157 | 6/13.1 | 99 | 0/0 | yes | 1003047 | 0 |
| boards:50000 | 49985 | 24978 | 2385 | 15.8/42.9/177 | 6.9/23.8 | 97.4 | 0/0 | yes | 1663603 | 0 |
| boards:50000 | 49824 | 24849 | 2405 | 14.9/31.2/179 | 6.6/17.7 | 97.7 | 1/0 | yes | 1658532 | 0 |
| boards:50000 | 49881 | 24909 | 2307 | 16.6/40.7/188 | 7.1/21.4 | 97.4 | 0/0 | yes | 1660060 | 0 |
| boards:60000 | 59822 | 29825 | 2625 | 18.6/51.7/527 | 7.8/29.2 | 96.1 | 0/0 | no | 1990207 | 0 |
| boards:60000 | 59966 | 29964 | 2617 | 17.8/67.4/411 | 7.5/37.6 | 96 | 2/0 | no | 1992203 | 0 |
| boards:60000 | 59821 | 29848 | 2502 | 30.7/201/1225 | 13.3/150 | 91.6 | 0/2582 | no | 1989021 | 1 |
| hot-list:40000:home | 39895 | 19982 | 3415 | 18.4/38.4/88.8 | 6.1/18 | 100 | 0/0 | yes | 280681 | 0 |
| hot-list:40000:home | 40017 | 20030 | 3636 | 15.8/31.2/131 | 5.4/15.3 | 100 | 0/0 | yes | 280985 | 0 |
| hot-list:40000:home | 39991 | 20016 | 3453 | 18/37.7/110 | 6.1/17.6 | 100 | 0/0 | yes | 281495 | 0 |
| hot-list:40000:random | 39939 | 19930 | 3251 | 12.9/23.1/134 | 5.4/14.6 | 99 | 0/0 | yes | 280803 | 0 |
| hot-list:40000:random | 40068 | 20053 | 3364 | 12.3/19.7/118 | 5.1/12.4 | 99.1 | 0/0 | yes | 281523 | 0 |
| hot-list:40000:random | 39904 | 19823 | 3103 | 13.7/25.3/109 | 5.7/16.2 | 99 | 0/0 | yes | 280085 | 0 |
| saturation of baseline | 17381 | 8669 | 675 | 80.6/174/816 | 30/118 | 91.3 | 1/825120 | no | 237883 | 2 |
| saturation of baseline | 18943 | 9453 | 714 | 74.7/167/2279 | 26.6/106 | 91.3 | 0/811662 | no | 256852 | 0 |
| saturation of baseline | 18670 | 9330 | 706 | 76.7/167/4628 | 24.8/104 | 91.5 | 0/812382 | no | 257879 | 0 |
| saturation | 65925 | 32922 | 2849 | 19.9/38.2/245 | 8.4/22.3 | 95.6 | 0/339040 | no | 857057 | 0 |
| saturation | 69100 | 34543 | 2940 | 18.9/36.1/235 | 8/21.2 | 95.5 | 0/308404 | no | 901059 | 0 |
| saturation | 63725 | 31840 | 2704 | 20.7/40.1/280 | 8.6/23.4 | 95.5 | 0/360934 | no | 838026 | 0 |
| uncached | 34714 | 17342 | 1393 | 42.6/84/174 | 11.8/39.8 | 97.5 | 0/653285 | no | 471461 | 0 |
| uncached | 34088 | 16987 | 1368 | 43/87.4/248 | 11.7/40.6 | 97.5 | 0/657913 | no | 465031 | 0 |
| uncached | 31588 | 15787 | 1314 | 47.7/104/214 | 10.7/41 | 97.9 | 0/684524 | no | 439575 | 0 |

`results-e4c8eb3.md` lists each run of `benchmarks/idle.sh`.

## Peers, commit `89ff122`

Cells are transactions/s, per core, commit p99 in ms, and read p50 in units of 0.1 ms. No closed loop had a failure. `boards` used 30,000 keys, and 1,024
in progress instead of 2,048. The host waits were 25, 6 and 3 s per round of 185 s.

| Workload | System | 32 in progress | 256 | 2,048 | Checked |
|---|---|---|---|---|---|
| peer-mix | jubilee | 8780/796/11/24 | 28029/2437/23/58 | 62967/4066/88/289 | 256454 |
| peer-mix | jubilee | 9133/813/10/23 | 28658/2502/21/58 | 63091/4015/76/290 | 259008 |
| peer-mix | jubilee | 9052/809/11/23 | 27848/2471/23/57 | 69911/4406/84/260 | 271071 |
| peer-mix | postgres | 6749/1618/62/3 | 7063/1607/167/3 | 7437/1718/1009/3 | 0 |
| peer-mix | postgres | 7484/1826/53/3 | 7759/1881/156/3 | 7119/1726/999/3 | 0 |
| peer-mix | postgres | 8053/1991/46/3 | 8164/1971/138/3 | 8318/2024/865/3 | 0 |
| peer-mix | etcd | 9961/1182/6/32 | 22294/1888/17/118 | 22208/1868/90/1026 | 141832 |
| peer-mix | etcd | 9188/1123/7/35 | 21566/1819/17/123 | 22067/1827/126/998 | 139737 |
| peer-mix | etcd | 10580/1242/6/30 | 22879/1919/17/115 | 23558/1938/92/959 | 147699 |
| peer-write | jubilee | 4494/451/12/0 | 15361/1485/27/0 | 31551/2419/166/0 | 134919 |
| peer-write | jubilee | 4866/474/11/0 | 15816/1510/27/0 | 35217/2644/143/0 | 146541 |
| peer-write | jubilee | 5097/522/11/0 | 16779/1681/24/0 | 35961/2705/114/0 | 152603 |
| peer-write | postgres | 2257/751/46/0 | 2280/752/156/0 | 2603/858/828/0 | 0 |
| peer-write | postgres | 2221/782/57/0 | 2456/841/145/0 | 2383/802/910/0 | 0 |
| peer-write | postgres | 2023/722/54/0 | 2202/773/161/0 | 2368/817/907/0 | 0 |
| peer-write | etcd | 8093/956/10/0 | 11319/1072/36/0 | 11273/1075/253/0 | 84290 |
| peer-write | etcd | 7507/891/10/0 | 10573/1024/38/0 | 10547/1019/236/0 | 78113 |
| peer-write | etcd | 7731/901/11/0 | 10050/965/39/0 | 10011/960/257/0 | 77011 |
| peer-uniform | jubilee | 10270/923/8/21 | 37500/3632/18/51 | 104602/6514/58/136 | 384708 |
| peer-uniform | jubilee | 10233/916/8/21 | 36226/3315/17/53 | 100739/6220/58/142 | 370358 |
| peer-uniform | jubilee | 10044/878/9/21 | 36448/3370/17/52 | 99822/6102/55/145 | 367005 |
| peer-uniform | postgres | 32543/2712/5/3 | 40340/2617/42/15 | 42906/2707/186/8 | 0 |
| peer-uniform | postgres | 31755/2627/4/3 | 38789/2541/47/13 | 41947/2702/199/7 | 0 |
| peer-uniform | postgres | 31681/2585/4/3 | 39772/2608/46/14 | 39177/2522/206/12 | 0 |
| peer-uniform | etcd | 9352/1092/6/34 | 18307/1616/21/146 | 19643/1673/101/1144 | 125117 |
| peer-uniform | etcd | 9561/1129/6/33 | 18757/1645/18/145 | 19839/1702/114/1136 | 127656 |
| peer-uniform | etcd | 9433/1095/7/34 | 18301/1614/19/147 | 19685/1677/95/1165 | 125047 |
| boards | etcd | 7076/911/13/42 |  | 12807/1229/395/814 | 51282 |
| boards | etcd | 7985/1075/11/37 |  | 13949/1348/299/731 | 56496 |
| boards | etcd | 7839/990/13/38 |  | 13936/1345/296/750 | 56241 |
| boards | jubilee-etcd | 2345/249/33/102 |  | 6703/743/441/1343 | 24175 |
| boards | jubilee-etcd | 2723/287/28/89 |  | 6644/762/457/1340 | 25827 |
| boards | jubilee-etcd | 2497/262/31/95 |  | 6530/754/469/1344 | 24242 |

## Killed clients, overload and `hot-put`, commit `871094a`

The host waits were 10 to 21 s per client crash run, and 90, 210 and 82 s per pair of an overload and a `hot-put` run. The outcome is the fewest and most commits
in flight at a kill, or the refusals' p50 and p99 in ms and their count. 60,000/s was already above the latency limits, which leaves no capacity to drain a backlog.

| Case | Transactions/s | Commit p99 | Read p99 | Failed | Oldest undecided, s | Node MiB | Outcome | Checked | Steal, % |
|---|---|---|---|---|---|---|---|---|---|
| client-crash:hot-list:10000 | 10010/9983/10013 | 14.4/16.1/13.4 | 6.3/6.6/5.7 | 0/0/0 | 1.24 | 748/761/767 | 300/300 | 334133 | 0 |
| client-crash:hot-list:10000 | 10014/10015/9966 | 15/16.9/31.1 | 6.5/7.7/9.4 | 0/0/0 | 1.25 | 730/745/774 | 300/300 | 333944 | 1 |
| client-crash:hot-list:10000 | 10001/9990/10013 | 15.6/16.5/14.5 | 7/7.2/6.3 | 0/0/0 | 1.26 | 720/752/760 | 282/300 | 334533 | 0 |
| overload:boards:60000 | 59918/58350/59687 | 94.2/852/684 | 59.6/799/640 | 0/567341/49368 | 1.29 | 954/1021/1021 | 325/638/567341 | 1965710 | 6 |
| overload:boards:60000 | 49813/36011/55509 | 462/1285/1156 | 350/1237/1090 | 103284/792598/93547 | 1.3 | 1011/1017/1019 | 400/1041/792598 | 1592398 | 14 |
| overload:boards:60000 | 60004/60037/58005 | 88.5/990/629 | 54.4/932/589 | 0/542455/70047 | 1.3 | 954/1027/1055 | 477/733/542455 | 1967574 | 5 |

| Case | Commits/s | Per core | Commit p50/p99/max | Failed | Checked | Steal, % |
|---|---|---|---|---|---|---|
| hot-put:5000:home | 5010 | 649 | 10/18.8/69.1 | 0 | 36087 | 2 |
| hot-put:5000:home | 4957 | 625 | 7.2/12.6/56.6 | 0 | 35890 | 0 |
| hot-put:5000:home | 4986 | 616 | 7.5/13.2/57.9 | 0 | 35900 | 0 |

## Earlier commits

Outside the comparison, all failures in the following sections were shed arrivals, except one `aborted` in each of three `boards` runs:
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
with 209. PostgreSQL is not checked.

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

## `boards`, `baseline` (c968f6f) and commit `b018436`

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

## Faults under load, commit `b018436`

Phases of 6 s. `results-e4c8eb3.md` lists the runs that are still current, and [cut-off-shard.md](cut-off-shard.md) discusses the misses. These commit p99
ratios were superseded: cut-shard 2.75, 1.34, 2.60 with home IDs and 1.67, 1.54, 13.9 with random IDs; kill 0.96, 1.02, 1.44; pause 4.54, 15.1, 1.22;
client-crash, then only simulated, 2.36, 0.99, 0.78.

## `hot-list` at commit `e3baad8`

One otherwise idle 32-core VM; its CPUs waited for the host under 1 s per run. The commands are in `results-e4c8eb3.md`. No run had a violation.
Cells are transactions/s, commit p99 and read p99 in ms.

| Scenario | Round | Before | During | After | Refused during, after |
|---|---|---|---|---|---|
| `orphans` | 1 | 10,069; 13.9; 5.9 | 9,907; 17.9; 8.9 | 10,022; 15.1; 6.8 | 0 |
| `orphans` | 2 | 9,978; 12.7; 5.5 | 10,016; 14.5; 6.8 | 10,006; 13.3; 6.0 | 0 |
| `orphans` | 3 | 10,018; 14.4; 6.3 | 10,010; 14.5; 6.4 | 9,986; 11.8; 5.5 | 0 |
| `overload` | 1 | 44,994; 31.4; 14.3 | 42,151; 1,133; 571 | 43,733; 649; 113 | 370,570; 19,350 |
| `overload` | 2 | 45,084; 34.7; 16.5 | 36,197; 1,449; 821 | 44,743; 27.4; 14.1 | 424,601; 6,423 |
| `overload` | 3 | 45,037; 32.5; 15.3 | 41,358; 1,296; 496 | 42,267; 813; 189 | 377,996; 30,819 |
