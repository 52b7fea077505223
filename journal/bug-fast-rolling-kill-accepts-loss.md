# Halted agents that were killed in fast succession accepted a loss

State: fixed.

- **Found** by the model that fixed [the same case with SIGTERM](bug-fast-rolling-restart-accepts-loss.md), as its remainder.
- **Cause.** While the store was down, only reports carried a halt. Every halted process could be killed before a new one had received a report.
- **Fix.** The state file records the halt, until the agent marks the store at its shutdown. A new process discards a saved halt if its first read of a lease succeeds,
  or if a lease shows that another process has resumed. Otherwise it halts when it reads a mark, or before it would acquire a lease.
- **Safety.** A restart within one outage neither marks the store nor reads it at once, so it keeps the halt. The rule only adds halts.
  A cluster that has resumed has unmarked, renewed leases, so an old file does not stop it.
- **Result.** On real processes, 1 of 3 runs served the old value before, and 0 of 3 after. A restart of all agents then accepted the loss, with SIGTERM and with SIGKILL.
- **Cost.** If the store is unreachable at the start, and the agents were killed or could not reach it at the stop, they report the loss once more.
- **Remainder.** [A store that answers the first reads](bug-unobserved-rolling-restart-accepts-loss.md).
- **Tests.** `TestRollingKillWithoutDelayAcceptsNoLoss`, `TestSavedHaltDoesNotStopAClusterThatHasResumed`, and the mutations `lease.saveHalt` and `lease.discardSavedHalt`.

Since 0.5.0, [an explicit command](bug-restart-accepts-loss.md) replaces the acceptance by a restart. That entry lists the rules, tests and mutations that changed.
