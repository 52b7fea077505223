# A shard can need an operator although two replicas are intact

State: not reached.

A model found it among the manual's limits. No write is lost and no answer is wrong: the shard waits for its third node or for `accept-loss`.

- **A second node restarts before the first is demoted.** A runs, B restarts, and C is silent. Either C is dead and B's disk is current, or B and C have acknowledged writes without A,
  and B's disk is a copy from before that. A and B observe the same, and may serve only in the first execution.
- **Both voters of a demotion restart, and one machine reboots.** Without its sync record, that disk could be a copy from before an `accept-loss` that removed the other voter.
- **A voter fails before the demoted replica is promoted.** The remaining voter has every commit, but cannot change the configuration alone.

Left to try: [sync records with three voters](bug-old-disk-and-second-loss.md) would prove B's disk current in the first case, unless its machine has rebooted. In the third, the voter and the learner
could force a configuration by themselves, which needs an argument that the other voter cannot do the same with an old copy of the learner.

`TestVoterAndDemotedReplicaResumeWithoutAnOperator` is expected to fail.
