# What the fixes of 0.5.1 cost the main job

`jubilee bench --workload boards --storage-nodes 6 --keys 100000 --duration 5s --rate RATE`, on an otherwise idle VM with 32 cores (AMD EPYC). The commits ran alternately, three times each.
Every run was checked, and none had a violation or a failed call. Runs of 5 s omit most background work. Latencies are in ms.

| Rate | Figure | 398f0573 | 7d7b4fe8 |
|---|---|---|---|
| 4,500/s | Transactions per core-second | 1,032; 1,038; 957 | 1,005; 966; 958 |
| | Commit p50/p99 | 7.6/22; 7.3/15; 8.5/17 | 7.6/15; 8.0/16; 8.2/17 |
| 40,000/s | Transactions per core-second | 2,459; 2,527; 2,330 | 2,509; 2,466; 2,475 |
| | Commit p50/p99 | 26/73; 25/56; 33/130 | 25/58; 30/77; 26/61 |

After the fixes of the reviews' finds, the same command with `--closed-loop 2048` ran on another such VM:

| Load | Figure | 398f0573 | a5282550 |
|---|---|---|---|
| 40,000/s | Transactions per core-second | 2,268; 2,549; 2,665 | 2,192; 2,658; 2,868 |
| | Commit p50/p99 | 25/87; 28/76; 31/367 | 28/69; 27/104; 26/68 |
| 2,048 callers | Transactions per second | 54,605; 55,649; 49,619 | 56,855; 53,953; 64,602 |
| | Transactions per core-second | 2,252; 2,383; 2,621 | 2,414; 2,577; 2,689 |

No median of a new commit is worse than the worst run of the old one. The runs differ by up to 30%, so they would not show a cost of a few percent. The fixes were not timed one by one.

The main job has no feed, watch, large commit or `--assume-no-disk-rollback`. Those costs are in the entries of their bugs:
[feeds](bug-feed-card-precedes-removal.md), [watches](bug-typescript-watch-goes-backward.md), [large commits](bug-large-commits-livelock.md) and [the second sync](bug-damaged-log-tail-loses-write.md).

## After the work on overload

The same method, with `--coordinators 0 --warmup 2s --duration 4s`, after one untimed run of each commit. The closed loops were not recorded.

| Rate | Figure | 398f0573 | 2ea5e61b |
|---|---|---|---|
| 4,500/s | Transactions per core-second | 1,101; 1,030; 1,068 | 1,042; 1,052; 1,050 |
| | Commit p50/p99 | 6.9/13; 7.5/15; 6.6/12 | 7.4/15; 7.2/14; 7.2/14 |
| 40,000/s | Transactions per core-second | 2,713; 2,753; 2,906 | **2,457; 2,702; 2,623** |
| | Commit p50/p99 | 24/66; 29/86; 23/61 | 24/63; 22/47; 22/51 |

At 40,000/s the median run does 5% less per core, and its p99 falls from 66 to 51 ms. [overlapping-cycles.md](overlapping-cycles.md) has that trade-off and the peak.
Other costs are in [takeover-wait.md](takeover-wait.md), [tickets-under-latency.md](tickets-under-latency.md) and [admission-by-age.md](admission-by-age.md).

## After the fixes of memory, reads and isolation

The same method, four times each. No timed run had a failed call; the untimed one of 398f0573 failed 2,909 at 40,000/s.

| Load | Figure | 398f0573 | 33ee3aae |
|---|---|---|---|
| 4,500/s | Transactions per core-second | 1,036; 1,121; 1,103; 1,032 | 1,062; 1,019; 1,075; 1,048 |
| | Commit p50/p99 | 7.3/14; 6.8/13; 6.9/13; 7.5/15 | 7.1/14; 7.5/15; 7.1/14; 7.5/14 |
| 40,000/s | Transactions per core-second | 2,696; 2,880; 2,760; 2,828 | **2,587; 2,743; 2,631; 2,547** |
| | Commit p50/p99 | 25/74; 23/60; 27/76; 26/69 | 22/49; 21/49; 22/54; 23/52 |
| 2,048 callers | Transactions per second | 58,722; 62,207; 61,830; 62,043 | 67,231; 65,783; 66,882; 62,873 |

At 40,000/s the median does 7% less per core, against 5% before these fixes, and its p99 is 51 ms against 72. The peak is 7% higher.

## The final code

The same method, three times each. The product's code has not changed since ec9d1f52. No run of it or of 398f0573 had a failed call or a violation.

| Load | Figure | 398f0573 | ec9d1f52 |
|---|---|---|---|
| 4,500/s | Transactions per core-second | 1,043; 1,132; 1,010 | 1,081; 1,048; **835** |
| | Commit p50/p99 | 7.3/14; 6.9/113; 7.4/14 | 7.0/13; 6.9/14; 6.9/16 |
| 40,000/s | Transactions per core-second | 2,775; 2,871; 2,816 | **2,699; 2,575; 2,555** |
| | Commit p50/p99 | 27/68; 27/69; 25/67 | 22/50; 24/61; 23/58 |
| 2,048 callers | Transactions per second | 63,717; 62,876; 61,612 | **59,395; 61,765; 60,868** |

**At 40,000/s the median does 9% less per core, with a p99 of 58 ms against 68. The peak is 3% lower.** It was 7% higher in the previous section, on another VM; the difference was not traced.

Against the baseline c968f6f, on a further VM:

| Rate | Figure | c968f6f | 3a693a25 |
|---|---|---|---|
| 4,500/s | Transactions per core-second | 317; 326; 322 | 975; 1,019; 1,006 |
| | Commit p50/p99 | 6.5/16; 5.2/13; 5.2/12 | **7.8/15; 7.5/14; 7.7/15** |
| 40,000/s | Failed calls | 42%; 37%; 40% | 0; 0; 0 |
| | Transactions per core-second | 892; 929; 883 | 2,475; 2,414; 2,511 |
| | Commit p50/p99 | 338/2,398; 310/2,458; 321/2,597 | 24/59; 24/80; 23/53 |
