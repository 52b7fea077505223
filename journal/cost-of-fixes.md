# What the bug fixes cost

Release 1217076 against c0b6a7e, alternately, three runs each, on one machine with 32 cores (AMD EPYC) and six storage nodes. No call failed, and no check found a violation.

```sh
jubilee bench --keys 200000 --read-back-fraction 0.1 --warmup 3s --duration 10s --workload boards --rate 10000
```

| Run | Figure | 1217076 | c0b6a7e |
|---|---|---|---|
| As above | Commit p50, ms | 8.4, 7.0, 7.7 | 7.8, 8.0, 9.4 |
| | Commit p99, ms | 27.9, 12.0, 13.3 | 13.2, 13.8, 16.4 |
| `--rate 55000` | Commit p99, ms | 86.5, 36.8, 33.8 | 42.2, 35.2, 46.1 |
| | Transactions/s per core | 2,473, 2,851, 2,747 | 2,585, 2,500, 2,531 |
| `--duration 8s --closed-loop 2048` | Transactions/s | 80,013, 80,408, 71,476 | 75,830, 76,950, 75,076 |
| `--workload hot-list` | Commit p99, ms | 11.0, 10.1, 10.7 | 11.1, 12.9, 12.7 |
| | Transactions/s per core | 1,303, 1,435, 1,392 | 1,313, 1,263, 1,271 |
| `--rate 5000 --duration 15s --scenario kill` | Outage, s | 0.05, 0.06, 0.11 | 0.04, 0.05, 0.06 |

By the medians, the peak is 5% lower, and the rate per core 8 to 9%. The ranges overlap. A restarted node caught up in 0.8 s at fd7d9af, against 0.5 to 0.8 s.

A large cluster was not measured. It probably pays more, since [real-time order without clocks](bug-real-time-order-needs-clocks.md) needs 58% more read requests in the model of 2,000 shards.
Each bug's entry has its costs in availability.
