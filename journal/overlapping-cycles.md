# When cycles overlap

## Problem

At 40,000/s on six nodes and 32 cores, commits took 25/65 ms against 17/37 in 0.4.0 ([the bug](bug-latency-below-peak.md)). A node's loop needs two cores there.
Its cycles overlapped by a rule of utilization: those that admit requests from 0.9, and the others from 1.8. So input waited for a long cycle of the driver, or, above 1.8, for two intervals.

All figures are for `jubilee bench --workload boards --coordinators 0 --keys 100000` on otherwise idle 32-core VMs, checked, in timed runs of 2 to 4 s. Each table had its own VM, and VMs differ by about 5%.
Cells are transactions per core-second, and the commit p50/p99 in ms. The variants were switches in one build, which is not kept.

## What moves the latency

| 40,000/s, three runs in turn | Per core | Commit |
|---|---|---|
| 0.4.0 | 2,176; 2,216; 2,234 | 17/35; 17/40; 17/37 |
| Unchanged, without the VM's [first run](#the-second-state) | 2,746; 2,893 | 25/61; 27/76 |
| Clients overlap from 0.6 | 2,597; 2,663; 2,795 | 25/59; 24/61; 24/60 |
| Clients from 0.4, and all cycles of nodes from 0.6 | 2,528; 2,515; 2,414 | 25/55; 24/53; 25/55 |
| That, and peers do not space their writes | 2,514; 2,414; 2,525 | 23/50; 23/54; 23/50 |
| That, no interval in clients, and no hedged Raft messages | 2,154; 2,011; 2,121 | 21/52; 24/59; 21/52 |
| **The driver is replaced after 400 µs of work** | 2,759; 2,721; 2,842 | 22/51; 22/49; 21/56 |
| After 1 ms | 3,163; 3,170; 3,340 | 29/72; 29/68; 29/75 |

An earlier series had found 21/50 at no cost for a threshold of 0.6. That did not repeat. Single runs with `--time-accounting` then varied the rule of 400 µs:

| Variant | Per core | Commit | Remark |
|---|---|---|---|
| 400 µs | 2,642 | 23/52 | A task of the stage propose waited 1.2 ms. |
| Overlapping cycles propose too | 2,652 | 22/50 | It waited 0.3 ms. Kept. |
| No lazy follower | 2,579 | 21/48 | |
| Admission every 0.5 ms | 2,340 | 21/49 | |
| No admission interval; 0.1 ms between cycles | 2,454 | 20/50 | |
| No interval in nodes, and no spaced writes | 2,141 | 18/45 | |
| 200 µs, admission every 1 ms | 2,207 | 19/41 | |
| 100 µs, admission every 1 ms | 2,094 | 17.5/39 | |
| 200 µs, no admission interval, short intervals everywhere | 1,894 | 17/39 | |

**All variants lie on one curve, and 0.4.0 lies on it too.** Each millisecond less costs about 4% of the work per core, since smaller batches take more packets, syncs and Raft entries.
I expected a stage that waits needlessly, and found none. A typical commit had 8.7 ms of transit, 5.3 ms of queueing in the node and 7.6 ms in the store, whose sync takes 1 ms on the shared disk.
So the latency of 0.4.0 at the CPU time of 0.5.0 needs [less work per transaction](cpu-at-full-size.md), not another rule.

## The rule

The driver runs every cycle. When that has had 400 µs of work, another worker becomes the driver and shares the queues. So short cycles stay on one thread, and input never waits for a long one.
It replaces the second threshold, the interval between overlapping cycles within an admission interval, and the halved admission interval.

| Three runs in turn; the unchanged build's first is left out | 16,000/s | 40,000/s | 2,048 callers: per core |
|---|---|---|---|
| Unchanged | 1,582; 1,813 at 9-10/20-23 | 2,893; 2,834 at 22-24/68-69 | 2,528; 2,571 |
| **400 µs** | 2,147; 2,304; 2,422 at 11-13/25-27 | 2,393; 2,611; 2,715 at 22-24/56 | 2,562; 2,748; 2,920 |
| 400 µs, admission every 1 ms | 1,863; 1,832; 1,951 at 12/22-27 | 2,473; 2,563; 2,512 at 21-22/47-54 | 2,635; 2,813; 2,653 |
| 250 µs | 1,739; 1,807; 1,809 at 12/21-22 | 2,488; 2,579; 2,507 at 20/43-47 | 2,755; 2,738; 2,627 |

5896f9f2 divided a limit of 500 µs by the utilization, to need no threshold. **That was worse:** 2,269 and 2,421 per core at 21-23/48-57 against 2,870 and 2,935 at 24-25/57-66, and a median of 13 to 14 ms
instead of 10 to 11 at 16,000/s. An overlap raises the utilization, which then lowers the limit. 1830f125 restored the fixed limit.

## Result

The same commit with the old and the new loop, three runs in turn. **The target, 16/36 at no less per core, is missed.**

| Load | Before | After |
|---|---|---|
| 40,000/s: per core | 2,858; 2,949; 2,473 with steal time | **2,550; 2,645; 2,580** |
| Its commits | 26/78; 26/86; 28/78 | 23/53; 22/54; 23/57 |
| Its reads, p99 | 44; 50; 40 | 24; 28; 27 |
| 16,000/s: per core | 1,644; 1,474; 1,825 | 1,704; 2,335; 1,711 |
| Its commits | 10/21; 12/33; 10/23 | **13/25; 12/27; 13/24** |
| 2,048 callers: done per second | 58,057; 57,402; 55,166 | 63,536; 63,069; 61,633 |
| Their work per core | 2,361; 2,387; 2,316 | 2,587; 2,552; 2,573 |
| `GOMAXPROCS=2`, 4,500/s, where nothing overlaps: per core | 1,173; 1,116; 1,191 | 1,192; 1,303; 1,167 |

So at 40,000/s the p99 falls by a third for a tenth more CPU time, and the peak rises by 9%. At 16,000/s the median rises by 2 ms. In the table above the peak's rate did not rise, only its work per core.

The small loads were compared on a quiet VM only with 5896f9f2, in two runs. 4,500/s had 1,044 and 1,067 per core against 1,070 and 1,112, at equal latency. One caller did 988 and 1,071/s against 1,072 and 1,198,
and 32 callers 10,322 and 9,860/s against 9,718 and 10,601. With the final rule, three pairs of runs on a busy host varied twofold, in both directions.

## The second state

Some runs at 40,000/s had a p99 of 1 to 2 s, failed calls, and about half of the work per core. **It is an ordinary overload, of a VM that has lost a third of its capacity.** There are two causes, both outside the cluster.

**Memory that the VM has never touched.** The host backs it at the first access, which took 2.7 to 6.5 s per GiB. The heaps grow by several GiB in the first seconds of load, and each page fault stops a loop.

| Run at 40,000/s | Commit | Failed | System time, against that of later runs, s |
|---|---|---|---|
| The first on a VM; three VMs | 54/850; 121/1,589; 24/317 | 2,674; 8,419; 0 | 35 against 14; 39 against 16; 53 against 22 |
| The first after 24 GiB had been touched and freed, with 25 s of steal time | 35/212 | 0 | 25 against 23 |
| The first with a ballast of 512 MiB in each node; the next two | 50/669; 22/50; 22/48 | 742; 0; 0 | 40 against 16 |
| A later run, after a file in memory had taken 20 GiB of the touched pages | 64/1,014 | 222 | 40 against 22 |

[The first run of 0.4.0](final-timing-of-0.5.md#the-latency-below-the-peak-is-worse) on a VM failed 2.7% too.

**Other tenants.** Four later runs had 19 to 38 s of steal time, with the old rule and the new one. They completed 28,000 to 30,000/s at 1,200 to 1,330 per core.
In the same minutes, 4,500/s took 1.5 times its usual CPU time with almost no steal time.

A goroutine could fault the heap in ahead of the collector's goal. It is not built: the load generator's heap and the page cache would remain, and [on 400 machines](cpu-at-full-size.md) it would save 1 to 4% of a loop.
