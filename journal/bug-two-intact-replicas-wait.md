# A shard can need an operator although two replicas are intact

State: open after an attempt.

A model found it among the manual's limits. No write is lost and no answer is wrong: the shard waits for its third node or for `accept-loss`.
In each case the two running nodes observe the same in a second execution, in which serving would lose a write that is kept today.

| Case | Second execution |
|---|---|
| A is dead, and B restarts before the demotion. C runs. | C was cut off, A and B have acknowledged writes, and B is a copy from before that. |
| Both voters of a demotion restart, and B's machine reboots. | B's disk is a copy from before an `accept-loss` that removed the other voter. |
| Voter A is dead, and voter B reaches the demoted C. | A is only cut off. Later C stops, and B reboots with a copy of its present disk. A and B cannot tell that from a plain reboot, after which they must serve. |

**Attempt.** I let a [sync record](bug-old-disk-and-second-loss.md) replace the third voter's report in the first case. It served the old value in `TestSyncRecordDoesNotReplaceTheReportOfAThirdVoter`:
a node that returns to its former machine, or to a snapshot of it, has a record that matches its old disk. One rollback would then lose writes, so I did not keep it.

**Second attempt.** [A review](impossibility-review.md) found the first argument for the third case circular, and proposed that only one designated voter may resume with the learner.
A prototype let the voter with the lower ID force that configuration after `DemotionTimeout`. It resumed, but lost an acknowledged write in the second execution above,
which is `TestVoterAndDemotedReplicaAcknowledgeNothingThatAnOldDiskLoses`. A variant made that voter wait for the learner after each reboot. It served no old value, but a plain reboot during an outage then needs an operator.
I kept neither.

**Third attempt.** In a prototype, a voter that knew B's final term and position from an orderly shutdown replaced the third voter's report. The first case then resumed.
That is safe only if no later process of B votes without C. If either peer may confirm, B restarts with A alone, so only one may. Even then, `accept-loss` of a C that is only cut off lets B continue without it.
B then returned to its old disk, and served the old value with C, in what is now `TestOrderlyShutdownDoesNotProveADiskCurrent`. Today that shard waits, so I did not keep it.

`TestRestartBeforeADemotionResumesWithoutAnOperator`, `TestRebootOfOneOfTwoRestartedVotersResumesWithoutAnOperator` and `TestVoterAndDemotedReplicaResumeWithoutAnOperator` are expected to fail.
All three cases resume with [the setting that excludes rollbacks](assume-no-disk-rollback.md).
