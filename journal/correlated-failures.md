# Correlated failures: targets and results

The targets followed a model's stress test of 0.4.0. Each entry has the method and the worse runs.

| Target | Result | Verdict | Entry |
|---|---|---|---|
| Every shard spans the zones; old clusters repair themselves; a shard that one zone can stop is reported | 0 of 2,000 such shards on 400 nodes, against 10 | Met | [Placement](zone-placement.md) |
| One pure decision for recovery, enumerated for three and five replicas | 2,204,496 scenarios equal to the old code | Met | [Recovery](recovery-decision.md) |
| A third fewer lines for recovery | 390 more | **Missed** | The same |
| Five replicas: two nodes or a zone down; two disks empty, corrupt or old; a change in both directions | Simulation and audit pass. 19% less peak, and 3 to 5 ms more per commit | Met | [Five replicas](five-replicas.md) |
| They resume after a power loss although one node never returns | Only with `--assume-no-disk-rollback`; it contradicts the row above | **Missed** by default | The same |
| With that setting, an intact majority serves within 5 s | 1.65 to 1.82 s | Met | [The setting](assume-no-disk-rollback.md) |
| The default resumes wherever that is safe | Each remaining wait of three voters is shown necessary | Met | The same |
| Rebuilds reserve their space first | Built | Met | [Space](space-allocation.md) |
| A shard serves within 10 s of `accept-loss` | 1.1 to 1.4 s for up to 300 MiB; it still waits for a copy | Met for a few GB per node only | [The wait](blocking-snapshots.md) |
| One command moves the leaders out of a zone, with no failed call | 0 of 218,711 failed | Met | [Maintenance](zone-maintenance.md) |
| The stress scenarios pass with five replicas or the setting | All that ran pass with the setting | Met | [Scenarios](zone-failover.md#the-stress-scenarios) |
| 99 processes at 60% of the peak, a zone killed, paused or cut: 0.1% failed, and twice the p99 from 5 s on | None failed, and the p99 was normal | Met | [99 processes](catch-up-rate.md#99-processes-again) |
| The same during its return | 0 after a cut, 2.2% after 10 minutes, and 1.2% or more after a pause | **Missed** | [The cause](catch-up-rate.md#the-cause-on-shared-cores) |
| A restarted node votes within 10 s | 6.3 to 11.6 s when a whole zone of 42 machines returns after 30 s | **Missed** by 4 of 14 nodes | [Restart](restart-time.md#with-the-paced-catch-up) |
