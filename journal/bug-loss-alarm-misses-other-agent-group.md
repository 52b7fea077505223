# With six agents, a loss stopped only some of them

State: fixed.

- **Found by** a model testing [the detection of losses](bug-outside-store-rollback-undetected.md).
- **Symptom.** After one of two servers had lost writes, 9 of 24 keys stayed readable.
- **Cause.** A halted agent marked only its own leases, and two groups of three agents shared no shard.
- **Fix.** In each poll, a halted candidate also marks the lease of one other shard, in rotation. That doubles the writes of a halted node.
- **Test.** `TestHaltedAgentMarksTheLeasesOfOtherCandidates`.
