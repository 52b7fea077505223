# A rolling restart accepted a loss while the store did not reply

State: fixed.

- **Found** by a model testing outside stores. Halted agents were restarted with SIGTERM, 1 s apart, while PostgreSQL did not reply. They then served an old value.
- **Cause.** A new process waits about 10 s for such a store before it listens for reports. All halted processes ended in that time.
- **Fix.** [The state file carries the halt](bug-fast-rolling-kill-accepts-loss.md), with the cost and the remainder stated there.
- **Result.** On real processes, 4 of 4 runs served the old value before, and 0 of 3 after.
- **Test.** `TestRollingKillWithoutDelayAcceptsNoLoss`, in which no new process gets a report.
