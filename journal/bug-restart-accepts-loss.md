# Any restart of all agents accepted an outside store's loss

State: fixed.

A model found it in a review of 0.4.0. Agents halted on a restored PostgreSQL table. After SIGKILL and a start they listed a removed member, logged no warning, and passed
`status --check`: 2 of 2 runs in the review, and 1 of 1 here. The cause was the design: "all agents were stopped" stood for the operator's consent, but a power failure or a deployment does the same.
About a dozen earlier bugs came from telling that state from a rolling restart.

## Rules

Every lease and every agent node has an acceptance number, at first 0. A node's halt, positions and counts belong to its number.

1. A halt is synced to the state file at once, and marked in the leases. A saved halt or a mark halts a process, and no acquisition clears a mark.
2. A node serves only an unmarked lease with its own number. Any other lease halts it, and so does a report with a higher number.
3. Only an administrator's request creates a number or clears a mark. The node must be halted, and have the number that the request names.
4. A node takes a higher number only when the leases of all shards have one. If any is marked, it stays halted. Otherwise it resets its state file, and restarts with a new adapter.
5. A halted node marks no lease with a higher number. Nodes ignore the reports and counts of lower numbers.
6. A halted node sends no gossip.

`node accept-loss --store` requires that every agent is halted, or is unreachable and named. The one with the highest number writes a still higher one to all leases, and leaves them marked.
When all running agents report that number, a second request writes the next one without the mark.

## Safety argument

A node that halted at number N serves again only on unmarked leases above N (1, 2, 4), which only the second request writes (3). Restarts and clocks do not occur in the rules.

| Case | Result |
|---|---|
| An agent is down during the command | Its evidence precedes the command, since the operator has stated that its process had ended. It finds the higher number, and discards that evidence (4). Until then it disturbs nobody (5). |
| A second loss | Positions and counts at the new number detect it as before. The halt has that number, so the earlier acceptance cannot end it. |
| The loss includes the acceptance | The state file has the number before the node serves (4), and a lower one halts it (2). The next command exceeds the numbers of both the agents and the store. |
| The command fails, or one server loses its part | No node takes the number (4). A repetition chooses a higher one. |
| A delayed mark | Its compare-and-swap precedes that of the acceptance, or fails. Its repetition reads the higher number (5). |
| A delayed request | It names an earlier number (3). A delayed write of the acceptance restores at most the first lease of that number, which is a second loss. |
| A delayed batch of a halted agent | It is that of a deposed agent (O1 to O5). |
| A healthy cluster | The command writes nothing, and exits with 2. |
| Agents use two copies | One is not halted, or never reports the first number. The command fails. |
| Resolved states of the lost writes | They could let the collector delete a status record that the store still needs. Every process that has them is halted or has ended, so none spreads them (6). |

**Limits.** A named agent that in fact keeps serving another copy is outside the fault model: the acceptance also covers its later writes.
A halt that reached neither a file, nor the store, nor a running peer ends with its process. The saved positions then detect the loss again, unless only the adapter had evidence.

## Formats

The number is the upper 20 bits of the lease's `HistoryID`, which records, reports and state files already have. 0.4.0 stores milliseconds there, which count as number 0, and it discards
its positions for a higher ID. So no format changes, clients see a later history, and nothing that an agent of 0.4.0 does counts as an acceptance for a new one.
An old agent that runs without any new one still accepts a loss by its restart. Halted nodes keep rewriting their marks, since only that stops an old one.

## Options

| Option | Result |
|---|---|
| The command writes to the store itself | Not built. It cannot open a custom store, needs the store's password, and cannot see whether the agents use that copy. |
| One request | Not built. With two primaries, it would choose one of them silently. |
| Resume without a restart of the node | Not built. `kv.LossDetector` cannot be reset, and caches and gossip would each need a reset of their own. |
| The time as the number | Not needed. Equal numbers of two commands only make a returning agent compare its positions, and halt. |
| The second request verifies that each lease has the first one's number | Built and removed. Its test showed that it cannot fail, because a mark raises a lease to the marker's number. That rule was kept: it gives a returning agent the number of a second halt. |

Removed: `savedhalt.go`, the comparison of clocks, the IDs of marks, and the reports at shutdown.

**Cost.** An agent that halted alone on a wrong copy now halts the others when it reaches their store, and a return to a complete copy needs the command too.
A start reads every lease twice instead of once. A batch has one more comparison, which was not measured.

## Real processes

On PostgreSQL 18 and on etcd, one run each with three agents and six shards, restoring the server's data directory:

| Step | Result |
|---|---|
| Rolling upgrade from 0.4.0 after a loss that it had accepted, and a revert of two agents | Every write and read succeeded. |
| A loss in that mixed cluster, SIGKILL of all, a start, and the upgrade of the rest | It stayed halted. The command refused while old agents ran. |
| The command, a second loss that includes the acceptance, and the command again | It halted, and served 0.75 to 1.14 s after the command's start. |
| A rolling revert after that; a loss while no agent runs, and a start of 0.4.0 on the new files | It served; it halted. |

The review's script no longer shows the member, and `status --check` exits with 1.
Six agents with 12 shards behind `--external-agents` halted after a lossy `accept-loss` of their storage cluster, and resumed on the command.

## Tests

`TestRestartOfAllAgentsAcceptsNoLoss` failed before the fix. See also the rest of `acceptance_test.go` in `internal/cluster/lease`, `storeloss_test.go` in `internal/server/node`,
`TestHaltLastsUntilTheLossIsAccepted` on both real stores, and the mutations from `lease.saveHalt` to `lease.refuseRunningAgent`.

The first test of rule 6 checked nothing, as two surviving mutations showed: gossip compares resolvedTs before the epoch, and the test had raised only the epoch.

Changes to released tests:

- Those that resumed the service by a restart now use the acceptance.
- Three expected failures now pass: `TestRollingKillWithinOnePollOnAReachableStoreAcceptsNoLoss`, `TestDelayedMarkDoesNotHaltRestartedAgents` and `TestMarkFromAClockThatIsAheadAcceptsNoLossOfLaterWrites`.
- TestRollbackStopsTheAgentsUntilAllHaveStopped became `TestRollbackStopsTheAgentsUntilTheLossIsAccepted`, and TestOneAgentAloneResumesAfterAllHaveStopped became `TestOneAgentAloneResumesAfterAnAcceptance`.
- TestRestartOfAllAgentsAcceptsALossIfTheStoreIsReachableAtTheStopOrTheStart became its opposite, `TestRestartOfAllAgentsAcceptsNoLossIfTheStoreIsUnreachableAtTheStopOrTheStart`.
- `TestEarlierMarkAcceptsNoLossOfLaterWrites` and `TestMarkAcceptsNoLossInAnUnmarkedCopy` expect a halt where a restart served. The first partitions its marking node earlier, since the others would now keep its halt.
- The mutations acceptedLoss, verifyUnmarkedCopy, discardSavedHalt and sendFinalReports went with their code. awaitFirstReport had become equal to `lease.awaitReportOnIdleLease`.
