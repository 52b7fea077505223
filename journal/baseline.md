# The baseline

The build that this journal calls `baseline` is commit `c968f6fadbd795f4e082ce08b9fc7c9664bf0d33`: the first whole system, before any speed work. It has
Pebble with a memtable on the write path, evaluates each CAS on all three replicas, and has no admission control. Its
formats were never released. Later versions are compared with it under the same `jubilee bench` flags.

## Acceptance

Run on `c76649e`, a few commits before it (the README, tests and one fix to the engine's start came between), on a
32-core VM with a load average of 20 to 80 from other work. The latencies therefore say little.

```sh
jubilee up --data-dir D --storage-nodes 6 --coordinators 2 --shards 30
jubilee bench --workload boards --config D/cluster.yaml --via VIA --rate 4000 --duration 60s --keys 400000
```

| Interface | Checked | Violations | Failed | Commit p50, p99 (ms) | Read p50, p99 (ms) | One-round reads |
|---|---|---|---|---|---|---|
| library | 264,801 | 0 | 0 | 22, 99 | 6, 50 | 98.5% |
| gRPC | 263,745 | 0 | 0 | 76, 272 | 52, 216 | 96.6% |
| JSON | 263,467 | 0 | 0 | 53, 179 | 25, 126 | 96.5% |

After SIGKILL of all nine processes, a new `up` served all shards in about 1 s and returned a key written before the runs.
The demo passed in 11 s.
