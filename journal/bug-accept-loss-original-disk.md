# A given-up disk replaced two current replicas

State: fixed.

- **Found** by a model testing recovery. After `accept-loss 1 2`, node 1 ran on an empty disk, and later returned with its original one. It won an election, and the other two
  nodes rebuilt from it: 20 of 60 later writes were lost.
- **Cause.** A forced configuration fenced only the nodes that it removed. Its two voters kept their join generations, and reused terms and indexes of their own
  earlier disks, so Raft's log matching did not hold.

## Fix

A forced configuration starts a *history*, whose ID is its generation. `history.go` has the rules.

| Rule | Why |
|---|---|
| R19. A replica raises its term to the ID before it takes part, and ignores messages of earlier generations. | No term repeats. A log has an entry of the history exactly if its last term exceeds the ID. |
| R20. A replica without such an entry is deleted when it learns of a later configuration of the history. | That configuration needed both voters, so this disk is not the one that took part. |
| R21. At the forced configuration itself, a voter keeps its log only if that is of the same history as the creator's. | Raft can merge only logs of one history. |
| R22. Such a voter accepts no Raft message until the current incarnation of the other one has reported. It is deleted if that one has an entry of the history, and lacks its last committed entry. | Another disk has then voted in its place, and writes may have been acknowledged before the next configuration. |

*No abandoned entry survives.* A log enters a history only through R21 and R22. If the other voter has no entry of it yet, both logs are of one Raft history, and the election selects
the more recent one. Otherwise the committed prefix of this log is in the other, and R19 lets Raft replace the rest. A change of disks restarts the node, so R22 applies again.

*No current disk is deleted.* A current voter has every committed entry of the history, which excludes R20. The other voter can have an entry only after this one's vote,
and so has its committed entries, which excludes R22. If the other has meanwhile truncated that entry, this replica needed a snapshot anyway.

*No leader relies on a deleted replica.* It is created again with the same join generation and incarnation, but by R22 it has acknowledged nothing.

| Option | Verdict |
|---|---|
| A new join generation for a named voter | The first voter must keep its data, and an unnamed voter may run on an old copy whose original returns. |
| A random ID for each disk | A copy of a disk has the same ID. |
| Only the two addressed processes keep their logs | A power failure during the command would delete intact, current replicas. |

A forced configuration of an earlier release has no ID. R20 recognizes it by its step in the generation.

## Cost

Data directories have version 5. After such a command, terms have 16 digits, and take 7 more bytes in each log entry. Two histories that know nothing of each other are ordered by the
clocks of their commands, as forced configurations were before.

## Tests

`TestGivenUpDiskDoesNotReplaceLaterWrites` failed for 8 of 12 seeds. Its first version passed: the register's oracle accepted a higher count from the abandoned history. It now requires
that write IDs rise with the count. `TestSimulation` has the same fault. Under the audit's new fault `given-up-disks`, release 1217076 did not recover in 2 of 2 runs.
Without R21, `TestGivenUpDiskIsRebuiltAsASecondVoter` fails; without R22, `TestGivenUpDiskReturnsAtTheStartOfAHistory`. `TestPowerFailureDuringAcceptLossDeletesNoSurvivor` checks the current disks.
The fixture `cluster-v4-accept-loss.zip` is from release 1217076.
