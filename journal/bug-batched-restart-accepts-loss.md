# A restart of six agents in two batches accepted a loss

State: fixed.

- **Found** by a model testing outside stores. While PostgreSQL was down, six halted agents were restarted, three at a time. They then served an old value.
- **Cause.** Only the candidates of a shard exchange reports, and each batch held all three.
- **Fix.** [The state file carries the halt](bug-fast-rolling-kill-accepts-loss.md), with the cost and the remainder stated there.
- **Result.** On real processes, 2 of 2 runs served the old value before. In the one run after, all six agents halted.
- **Test.** `TestRollingKillWithoutDelayAcceptsNoLoss`, in which no new process gets a report.
