# An agent without its state file briefly served a copy beside halted ones

State: fixed.

- **Found** by a model reading [the fix for agents with that file](bug-restart-serves-unmarked-copy.md). A second restore removed the marks, and the halted agents could not reach the store.
- **Cause.** Only a mark in the lease or in the file made a new process wait for reports. With no file, or one as old as the copy, it took a released lease at once.
- **Fix.** It waits before it acquires any lease that has had a holder, unless it has seen that lease being written. That only delays an acquisition.
- **Limit.** A copy from before the first start of any agent equals a new cluster, so an agent without a file serves it until a report arrives.
- **Result.** On real processes, 1 of 8 restarts returned the old value before, and 0 of 16 after.
- **Cost.** If one candidate is down and the others have just started, the shard waits up to 3 s.
- **Tests.** `TestAgentWithoutASavedMarkNeverServesAnUnmarkedCopyBesideHaltedOnes` and the mutation `lease.awaitReportOnIdleLease`.
