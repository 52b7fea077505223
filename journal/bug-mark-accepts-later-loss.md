# The restart that accepted one loss also accepted a second one

State: fixed.

- **Found** by a model testing outside stores. The agents reported a loss and were stopped. A server then went back to an older backup. The agents served half of a commit, with no report.
- **Cause.** A mark deleted the positions and counts from the state file, so nothing showed whether a copy without the mark was complete.
- **Fix.** The file keeps the values from before the halt. They apply to every copy that has no mark from after the agent's last use of the store.
- **Safety.** They come from results before the halt, and omit the writes of marks. So a copy with every acknowledged write passes. Any other gets a mark, which the next restart accepts.
- **Result.** On real processes, 2 of 2 runs served old values before, and 0 of 4 after.
- **Cost.** If the same backup is restored again after the report, the agents report it once more.
- **Tests.** `TestMarkAcceptsNoLossInAnUnmarkedCopy` and the mutation `lease.verifyUnmarkedCopy`.

Since 0.5.0, [an explicit command](bug-restart-accepts-loss.md) replaces the acceptance by a restart. That entry lists the rules, tests and mutations that changed.
