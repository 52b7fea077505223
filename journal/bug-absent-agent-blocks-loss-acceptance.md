# The documented restart after a loss halted again if one agent had missed the alarm

State: fixed.

Found by a model testing [an earlier fix](bug-returning-agent-halts-restored-cluster.md). One agent was down while the others reported a restore. All three were then started together, and halted again.

**Cause.** That agent met the loss for the first time, before the others had recorded its acceptance. The manual's procedure lacked an order.

**Fix.** The procedure now starts such an agent once the shards serve, which passed on real processes. The code is unchanged, so the other order still needs a second restart.

**Test.** That of the earlier fix has this order.
