# Shards that have lost replicas

This entry builds on [storage-recovery.md](storage-recovery.md) and on rules R1 to R10 of [storage-membership.md](storage-membership.md).

## Problem

1. Kill node 3, commit 100 keys, erase nodes 1 and 2, and start all three. The shard continued from node 3 and returned 100 stale values,
   although two replicas knew that they had lost their data.
2. Giving up a node took `--lost-nodes` and two restarts. Only the restarted node ignored the lost one, and the lost one had to be erased before it returned.
3. Kill one node and restart a second: no shard served until the first returned. Among 400 nodes, one is always down.

## Detecting a loss

| Rule | Why |
|---|---|
| R11. A replica is *incomplete* from the moment that it finds its log empty until that log reaches the floor. It stores the floor before the first entry. | A restart during a rebuild would otherwise turn a known loss into an ordinary lagging log. |
| R12. No replica joins Raft, or replaces its floor, while a majority of the voters on either side is incomplete. | Exactly then an entry can have been committed on lost disks alone. |

If the incomplete voters are no majority, every quorum had a complete one, so the floor covers every commit. If they are, the survivor cannot prove
that it is current, even as a running leader: the other two may have elected one of themselves while it was paused.

A replica with a term but no entry is complete in generation 0. Otherwise a power failure during the first election would need an operator.

## Forcing a configuration

`jubilee node accept-loss` asks the running replica with the most recent log to create a configuration whose only members are itself and the next
best running node. No quorum commits it. It spreads like any other, because the highest generation wins.

- *The survivors agree.* Their logs come from one Raft history. Every quorum now needs both, so the next leader has the more recent log and a term above both of theirs.
- *Two current survivors lose nothing.* Every earlier quorum of three voters contained one of them. That includes what a cut-off node commits
  with the second survivor before that one learns of the change.
- *The others are fenced.* The survivors may reuse terms and indexes that a removed replica holds. But they accept messages only from members, and a node that
  is added again has a new join generation, so it deletes its replica first (R7). This omitted another disk of a survivor: see [the correction](bug-accept-loss-original-disk.md).
- *Nothing outranks it.* The generation rises by at least 2^20, more than the lost replicas can have committed alone. It is also at least the administrator's
  clock in microseconds. That matters only if a forced configuration was stored on one node, which then failed and was itself given up: the later command must win.

| Option | Verdict |
|---|---|
| Send the `--lost-nodes` list to running nodes | It needs a marker on every node, a second mechanism for R12, and cannot help if one of two voters is lost, since no quorum is left to remove it. |
| Store the decision in the placement table | The table is in shard 0, which may be the shard that waits. |
| Make the best survivor the only voter | Simplest, but it acknowledges writes on one disk, and copies the whole shard to a second survivor that already has it. |
| Force two voters | Chosen. |

A trial of the runbook showed that the command could not reach a lost node that had been started at another address: it dials the table's addresses, and the table waits for its shard.
`--new-address` supplies the address, and stores it afterwards.

The first version reported a replica as voting from the joint configuration that promotes it. `wait-stoppable` then allowed the stop of a voter that the joint
configuration still needed, which the test on real processes showed. Such a replica, like a demoted one, now reports the role `recovering`, which also holds back `/readyz`.

## Restarting while a node is down

Three requirements cannot all hold on three nodes:

1. With C down, A and B serve after B restarts.
2. With A cut off, B and C serve, whatever happened before.
3. B's disk may be an old copy.

Cut off C and copy B's disk. Reconnect C, cut off A, and let B and C commit a write (2). Cut off C, restore B (3) and reconnect A. A and B now
see exactly what they see in case 1, and lose the write. So C must lose its vote before 1 can hold, and the choice is when.

| Rule | Why |
|---|---|
| R13. A leader demotes a voter whose node has sent nothing for 6 s, through a joint configuration, and promotes it once it is current. | The argument for moves covers both steps. Nothing in it depends on why the leader changes the voters. |
| R14. A follower tells its leader of a voter that asks it for a pre-vote. | One cut link must not cost that voter its vote. |
| R15. A restarted one of two voters also asks the learners, unless the other voter has finished its own recovery. It waits 2 s for them if [both disks are proved current](#two-old-copies), and otherwise without limit. | Both disks may be copies from the demotion. |

With two voters, R11 also counts a log that ends before the configuration's entry, because that entry needed both.

*One bad disk.* Every commit and every later configuration needed both voters, so the other one reports them. *Two bad disks* have [their own section](#two-old-copies).

| Option | Costs availability when | Verdict |
|---|---|---|
| Never demote | Any second node restarts during an outage, however long | The problem |
| Demote after 2 s, as moves did | A pause or partition of 2 s is followed by the loss of another node. Every ordinary restart also changes the configuration. | Too eager |
| Demote only after a refused connection | The host has lost power, and so refuses nothing | Free, since a restarted C needs both reports anyway, but it misses the main case |
| Record the outage with witnesses outside the group | There are three nodes, or the witnesses are down. A quorum without A must first reach them. | A second consensus protocol |
| Trust a disk after a clean shutdown | A node is killed | Unsafe: that is the usual kind of old copy |
| Demote after 6 s | See below | Chosen. It leaves 4 s of the 10 s target for an election and two commits. |

The options were compared by reasoning. These orders of faults still stop a shard, until the missing node returns or `accept-loss` names it:

| Order of faults | Before R13 |
|---|---|
| C stops, and B restarts within about 6 s | The same |
| C is down for 6 s, A stops, and C restarts | The same |
| C is down, A and B both stop, and one of their machines reboots | The same |
| C is paused or cut off from both for 6 s, and A stops before C has caught up | B and C served |

The last row appeared at once: `TestMessageFaults` isolates each node in turn, and under the race detector one isolation outlasted the timeout, which was 120 ticks of 10 ms.
The timeout is now a duration. That test keeps its outages below it, and `TestMessageFaultsWithDemotions` covers longer ones.

### A demotion that needs a dead voter

The audit found three shards down with two healthy replicas. C was cut off and leaving, so a move demoted it after 2 s. B had died less than 0.5 s earlier, and still
counted as live. C returned and committed its own demotion, after which every quorum needed B. `TestShortOutageAndCrashLeaveAQuorum` reproduces that, and the same race at 6 s without a move.

| Option | Verdict |
|---|---|
| Delete the rule for leaving voters | A voter whose node runs, but which cannot finish its recovery, would block its own move. |
| 6 s for moves too | Needed, but it leaves the race at 6 s. |
| Require a message from B that arrives after C's timeout has expired | Chosen, with the previous row. It delays a demotion by at most one heartbeat. |

B can still die just after that message, which is the last row of the orders above. No other change of configuration makes a single node indispensable.

On three processes on loopback with 15 nearly empty shards, node 3 was killed 10 s before the restarts. Each row has three runs with SIGKILL and three with SIGTERM per choice of nodes.

| Restarted | Time from the start until `status` showed all shards serving |
|---|---|
| Node 1 or node 2 | 0.86 to 1.11 s. Release e4c8eb3 did not serve within 15 s, in one run. |
| Both | 2.79 to 3.01 s, of which 2 s are R15 |

## Two old copies

The first design waited 2 s for C and then served. If A and B were copies from the demotion, and C had since returned, received writes and gone silent, they served
old data. Release e4c8eb3 waited for C, so the handling of old disks had become weaker.

### Disks and messages cannot decide it

Run 1: C stops and is demoted. At time t, A and B are killed, and restart. They must serve. Run 2 is equal until t, when both disks are copied. C returns, receives a write and
stops. A and B restart from the copies. In both runs they read the same bytes and receive messages only from each other, so they serve in run 2 too, without the write.
On three nodes, any design therefore needs an input that a rollback of the disks leaves unchanged.

| Input | Verdict |
|---|---|
| Witnesses outside the group | None on three nodes. C could receive no entry until they had recorded its return, so their faults would delay repairs. |
| The age of the last write | C would have to stay empty for as long as the pair may be stopped. It also rests safety on wall clocks. |
| Inode numbers and change times | They reveal `cp`, but not a snapshot of the volume. |
| A file on another disk | An image of the machine has both. |
| A file in memory | Chosen. It outlasts SIGKILL, and no disk image has it. A reboot loses it, which costs only availability. |

### Rules

| Rule | Why |
|---|---|
| R16. After each sync and before its acknowledgments, one of two voters overwrites its *sync record* in the runtime directory: generation, term and end of the log. Any other replica deletes its record then. So does one whose disk is neither proved current nor at its floor. | A record is never behind anything that its replica has acknowledged. |
| R17. A disk is *proved current* if there is a record, and the disk is behind it in none of the three values. A log that ends before its record is incomplete (R11). | A missing or damaged record proves nothing. |
| R18. Both voters are incomplete if a learner has applied an entry beyond both logs. If neither voter is proved current or has finished its recovery, any entry of the learner counts. | After its own restart, a learner does not know which of its entries are committed. |
| R18a. A leader of two voters sends a learner only committed entries, [from the joint configuration](bug-joint-demotion-marks-intact-voter.md) of the demotion. | Otherwise R18 asks for `accept-loss` although a voter is intact: after [a power loss](audit-after-76ff07d.md#findings) just before C's promotion, or [the loss of the leader's disk](bug-intact-voter-declared-lost.md). |

### Argument

Assume that a node's runtime directory is either as its last process left it, or empty.

- *A proved disk.* By R16, the record covers every vote and acknowledgment of the replica's last incarnation. It covers earlier incarnations by induction: that one was either proved current, or had
  reached a floor. By R17 and log matching, the disk then has every committed entry that the replica acknowledged, and its term. A crash between the sync and the record leaves the disk ahead, and nothing acknowledged.
- *Later generations.* A replica deletes its record before it acknowledges anything with three voters. If the entry that promotes C is synced but not known as committed, the log has it, and R4 requires C's report.
- *Both proved.* Neither disk is old, so this is a restart of plain Raft. Both are required, since `accept-loss` may have removed one of them without its knowledge.
- *The other voter has finished its recovery.* It holds all commits, because each needed it. This is the case of one bad disk.
- *Otherwise* the pair waits for every learner, as e4c8eb3 waited for the third voter. C reports a later generation, which R3 follows, or its log. R18 then keeps the shard down if the pair
  lacks an entry that C has. That also applies to a voter that has joined Raft but has not caught up, when the other one restarts.

So the pair continues without C only if at least one of them has every acknowledged write. In one case this is stricter than e4c8eb3: if both lose writes that C never received,
and neither reboots, R17 reports the loss.

### What remains

| Case | Why |
|---|---|
| The assumption fails for both nodes: both machines return to snapshots with their memory, or both nodes ran with other runtime directories, as on other machines, and return to their first ones. C is silent for 2 s. | The two runs above are then equal in every input. In a larger cluster, a placement table with the later configuration still ends it, if one arrives in time. |
| `accept-loss` gives up A, which keeps running behind a partition. B is rolled back to before that, and reaches only A. | B cannot tell that from its own reboot. The runbook requires that A has ended, as that of e4c8eb3 did. |

Records exist only during a demotion. They cost one `pwrite` per log sync of the node, of 40 bytes for each such shard.

The simulation has the faults `reboot` and `roll back two disks to an outage`, and 2,400 seeds passed. Each clause was removed alone, with 60 seeds. A scripted simulation in
`syncrecord_test.go` or `demotion_test.go` failed for every one.

| Removed | First failing seed |
|---|---|
| Updating the record; comparing the end of the log | 1 |
| The wait without proof | 2 |
| No record below the floor | 3 |
| All records (the pair never serves) | 5 |
| R18: any entry of the learner | 28 |
| Deleting the record; keeping it during recovery; its checksum; the term; both voters; the 2 s; incomplete by the record; the voter that has joined | None |

The fault tests of whole nodes then reported lost data after a plain power loss. Their crashed process runs until it is closed, and had recorded syncs of its detached disk; the harness now detaches its
runtime directory too. The review found that a node continued if it could neither update nor delete its file. That is now a disk failure. The first version of R18 used only applied entries. I found that gap while reading the trace of an unrelated failure of the oracle, which had not forgotten the configurations that a rollback erases.

## Simulation

`TestSimulation` runs the production replica, session, log and engine code of three to five nodes, one event at a time. A model of the rules
would have been faster, but would not test the code. A simulation of whole nodes on a fake clock does not replay, because their goroutines race.
So it starts none of a node's loops: each tick, frame, log sync, apply and worker start is an event with a seeded delay. `TestSimulationReplaysASeed` compares a hash of all frames of two runs.

It checks a linearizable register, one leader per term, one term per applied index, one configuration per generation, two synced copies of each applied entry,
the term in which a restarted replica joins, progress without an operator, and equal replicas.
It has one shard, and no I/O errors or corrupt files; the fault tests of whole nodes cover those.

Each rule was removed alone, and 300 seeds were run:

| Removed | First failing seed |
|---|---|
| R12; R13; the highest term; the exception for the first election | 1 |
| R15 | 3 |
| R7: deletion first | 33 |
| The vote restriction | 48 |
| R8: a restart | 109 |
| R11: storing the floor | 151 |
| R11 with two voters; R14; a learner's applied entry | None. A scripted simulation in `demotion_test.go` fails for each. |
| R4; R6; R7: old messages | None. They keep their scripted tests. |

The first version caught only 4 of these 15. It lacked the checks of terms and synced copies, and two of the faults. It also failed to replay about one seed in a hundred. I blamed
the engine's random flush threshold; the cause was its random purge time.

## Review

A second model reviewed the argument by reading, and found three defects.

- The command ranked learners with voters. It could leave out a running voter, which then formed a quorum with the returning node. Two complete voters now come first.
- An accepted loss can move a shard's epoch back. Nodes that held a copy of its settledTs from a later epoch would have ignored newer ones, and stopped collecting status records. Copies are now ordered by settledTs first.
- Two old copies ignored a learner of the same generation that had applied later entries.
