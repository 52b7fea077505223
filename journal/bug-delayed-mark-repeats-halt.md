# A delayed mark of an ended agent halts the restarted ones

State: fixed.

- **Found** by a model reading the code. On real processes, a proxy delayed a mark until 1.5 s after the restart of the agents. They halted again in 2 of 2 runs, and served in the one run without the mark.
- **Cause.** A mark is a compare-and-swap, which succeeds until a new process acquires the lease, 1 to 3 s after its start. One more restart resumes the service.
- **Two executions.** In one, the mark's writer has ended. In the other, it still runs, reaches no other agent, and loses the store after that mark.
  The new processes read the same records. The second is a rolling restart, so they must halt.
- **Limit of the argument.** If every agent has a new process, their reports could prove that the writer has ended. That needs the writer's incarnation in a new format of the record, and was not built.
- **Test.** `TestDelayedMarkDoesNotHaltRestartedAgents` was expected to fail.

The fix is [an explicit acceptance](bug-restart-accepts-loss.md), with which that test passes.
