# A rolling restart accepts a loss if no new process observes an old one

State: fixed.

- **Found** by the model that [saved the halt in the state file](bug-fast-rolling-kill-accepts-loss.md), as its remainder. It shows in simulated time. On real processes, 0 of 16 rolling kills showed it.
- **Cause.** Every halted process ends before one of its reports or marks reaches a new one, and the store answers the first read of a new one.
  That takes kills within one poll of 0.2 s, or a silent store that returns while the new processes still wait for their first reply.
- **Two executions.** In one, the old process of agent 3 ends just after the new one of agent 1 has started. In the other, it ends just before.
  The new processes get the same files, records and reports. The second is the documented way to accept a loss, so they must serve.
- **Alternative.** Only a separate command for the acceptance would remove the case. A restart of all agents would then no longer resume the service.
- **Test.** `TestRollingKillWithinOnePollOnAReachableStoreAcceptsNoLoss` was expected to fail.

A second model rejected "impossible": the command of the alternative would remove the case, and a new process can observe that its first read was slow. Neither was tried.

The fix is [an explicit acceptance](bug-restart-accepts-loss.md), with which that test passes.
