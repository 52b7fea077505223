# Halted agents that are killed in fast succession accept a loss

State: not reached.

- **Found** by the model that fixed [the same case with SIGTERM](bug-fast-rolling-restart-accepts-loss.md), as its remainder. It has been shown only in a test with simulated time.
- **Cause.** While the store is down, only reports carry a halt. If every halted process is killed before a new one has received a report, the new ones cannot tell that from a stop of all agents.
- **Possible fix.** A new process could delay its readiness until each peer has reported or become silent. That would protect only restarts that wait for readiness.
- **Test.** `TestRollingKillWithoutDelayAcceptsNoLoss` is expected to fail.
