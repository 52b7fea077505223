# A fast rolling restart during an outage of the store accepted a loss

State: fixed.

- **Found** by a model testing the fix of rolling restarts. Three halted agents were restarted with SIGTERM, one at a time and within 0.2 s, while PostgreSQL was down. They then served an old value, in 3 of 3 runs.
- **Cause.** The halt travelled only in the reports that are sent every 200 ms, so all halted processes ended before a new one had received it.
- **Fix.** At shutdown, a halted process sends reports every 50 ms for 950 ms, which exceeds the longest redial delay. [SIGKILL skips that](bug-fast-rolling-kill-accepts-loss.md).
- **Safety.** Only a process that knows of a divergence sends them, so the halt still ends when all agents have exited.
- **Result.** On real processes, the first rolling restart accepted the loss before, and none of 16 after.
- **Cost.** A halted agent needs about 1 s to exit. Other agents exit as before.
- **Tests.** `TestRollingRestartWithoutDelayAcceptsNoLoss` and the mutation `lease.sendFinalReports`.

Since 0.5.0, [an explicit command](bug-restart-accepts-loss.md) replaces the acceptance by a restart. That entry lists the rules, tests and mutations that changed.
