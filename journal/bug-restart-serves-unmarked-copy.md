# An agent that restarted beside halted ones briefly served a copy without a mark

State: fixed.

- **Found** by a model testing the fix of rolling restarts. A second restore of PostgreSQL removed the marks, two halted agents could not reach it, and the third restarted.
  Until the first report arrived, it returned an old value in 6 of 16 restarts, and acknowledged a commit in 8.
- **Cause.** A new process waited for its peers' first reports only if the lease was marked, and took a released lease at once.
- **Fix.** It also waits if the `HistoryID` in its state file exceeds that of the lease. [A rule that needs no file](bug-restart-without-file-serves-copy.md) has since replaced this one.
- **Safety.** The change only delays an acquisition. The acquisition raises the lease's ID, so later restarts do not wait.
- **Result.** On real processes, 2 of 8 restarts served the copy before, and 0 of 16 after.
- **Cost.** If a peer is down, the first acquisition on such a copy waits up to 3 s.
- **Test.** `TestAgentThatStartsBesideHaltedOnesNeverServesAnUnmarkedCopy`.
