# What the bug fixes cost

Release 1217076 against ba8f790, alternately, three runs each, on one machine with 32 cores (AMD EPYC) and six storage nodes. No call failed, and no check found a violation.

```sh
jubilee bench --keys 200000 --read-back-fraction 0.1 --warmup 3s --duration 10s --workload boards --rate 10000
```

| Run | Figure | 1217076 | ba8f790 |
|---|---|---|---|
| As above | Commit p50, ms | 8.4, 7.9, 7.7 | 8.4, 8.6, 9.2 |
| | Commit p99, ms | 22.3, 13.3, 13.3 | 14.9, 15.6, 15.7 |
| `--rate 55000` | Commit p99, ms | 161.5, 38.9, 37.7 | 44.1, 47.0, 40.2 |
| | Transactions/s per core | 2,376, 2,572, 2,524 | 2,363, 2,422, 2,426 |
| `--duration 8s`, no `--rate` | Highest rate with a commit p99 of 50 ms and a read p99 of 25 ms | 56,214, 55,235, 51,610 | 49,509, 48,455, 49,302 |
| `--workload hot-list` | Commit p99, ms | 9.8, 11.3, 11.2 | 11.3, 12.5, 10.9 |
| | Transactions/s per core | 1,431, 1,321, 1,343 | 1,286, 1,267, 1,303 |
| `--rate 5000 --duration 15s --scenario kill` | Slowest commit, ms | 329, 266, 336 | 217, 244, 222 |

By the medians, that highest rate is 11% lower, and the ranges do not overlap. At c0b6a7e the peak (`--closed-loop 2048`) was 5% lower. The rate per core at a fixed load is 4% lower.
A restarted node caught up in 0.8 s at fd7d9af, against 0.5 to 0.8 s.

At d660450 and `--rate 55000`, the rates per core were 2,384, 2,350 and 2,358, against 2,450, 2,532 and 2,491. The commit p99 was 59, 65 and 80 ms, against 87, 46 and 43.

At f21363e9, in the same way. In the first pair the host was busy, and `boards` had 6.3% of failed calls at 1217076 and 0.8% at f21363e9. No other call failed.

| Run | Figure | 1217076 | f21363e9 |
|---|---|---|---|
| `--rate 55000` | Commit p99, ms | 1,180.7, 38.0, 40.3 | 380.7, 59.9, 47.1 |
| | Transactions/s per core | 2,196, 2,587, 2,547 | 2,347, 2,307, 2,351 |
| `--workload hot-list` | Commit p99, ms | 13.2, 10.5, 11.8 | 14.7, 19.7, 13.0 |
| | Read p50, ms | 2.4, 2.1, 2.1 | 3.0, 2.9, 2.8 |
| | Transactions/s per core | 1,282, 1,381, 1,377 | 1,259, 1,270, 1,274 |

By the medians, both rates per core are 8% lower.

At 5b5d9bfb, with `--duration 8s`. The peak and the catch-up are from separate runs of 5 and 9 s. No call failed.

| Run | Figure | 1217076 | 5b5d9bfb |
|---|---|---|---|
| `--rate 10000` | Commit p99, ms | 24.9, 14.2, 16.7 | 16.8, 15.9, 17.0 |
| | Transactions/s per core | 1,062, 1,139, 1,085 | 1,092, 1,126, 1,093 |
| `--closed-loop 2048` | Transactions/s | 55,068, 72,605, 76,038 | 68,316, 66,708, 72,066 |
| `--workload hot-list` | Commit p99, ms | 12.8, 13.0, 11.6 | 14.5, 14.3, 12.6 |
| | Read p50, ms | 2.5, 2.5, 2.3 | 3.1, 3.2, 2.9 |
| `--rate 5000 --duration 15s --scenario kill` | Slowest commit, ms | 234, 203, 250 | 230, 622, 392 |
| | Outage, s | 0.06, 0.05, 0.10 | 0.09, 0.07, 0.07 |
| The same for 9 s | Slowest commit, ms | 409, 212, 87 | 265, 258, 237 |
| | Catch-up of the restarted node, s | 0.7, 0.4, 0.4 | 0.7, 0.7, 0.4 |

By the medians, the peak is 6% lower. A read-only closure that reads named fields of hot lists runs 2.7 to 2.9 times instead of once, as a model testing [that fix](bug-field-read-version-trails.md) measured.

A large cluster was not measured. It probably pays more, since [real-time order without clocks](bug-real-time-order-needs-clocks.md) needs 58% more read requests in the model of 2,000 shards.
Each bug's entry has its costs in availability.
