# The documented restart after a loss halted again if one agent had missed the alarm

State: fixed.

Found by a model testing [an earlier fix](bug-returning-agent-halts-restored-cluster.md). One agent was down while the others reported a restore. All three were then started together, and halted again.

**Cause.** That agent met the loss for the first time, before the others had recorded its acceptance.

**Fix.** The other agents' marks [start the new history](bug-halted-dump-hides-rollback.md), so that agent's saved positions no longer apply. It still halts while any of them runs and renews its marks.

**Test.** `TestAgentThatMissedALossMayStartFirst`.
