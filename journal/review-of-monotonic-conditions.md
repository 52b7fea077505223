# Review of rules C16 and C17, and of the short leases

A model that wrote none of these changes reviewed them at 07bc6f5d, on four cores of a busy host. "Sound" means that it found no counterexample.

## Verdicts

| Change | Verdict |
|---|---|
| C17, existence | Sound. Only a delete removes an item: one without entries still exists, and deleting a field creates none. Only committed writes count, so an aborted creator does not. The footprint is chosen in the step that evaluates the condition. |
| C17, an outdated version | Sound. No outcome of an undecided write lowers a version, except to 0. The early path always ends in the refusal, so it adds no guard or version. |
| The narrower oracle | It hides no broken promise; see below. |
| C16 | Sound. It only delays a Prepare without effects. An agent of 0.5.0 can take a confirmation for the end of an inherited priority (Q8), which affects only progress. |
| The short timeouts (Q4, Q7) | [They starved a distant closure](bug-short-lease-starves-distant-closure.md). The reviewer fixed that, and nobody has reviewed the fix. |
| Three tests in `lockcost_test.go`, one case in `prepare_overload_test.go` | As strict as before. Their assertions and limits are unchanged, and a put restores the conflict that they need. |
| [Elections between two survivors](bug-zone-loss-leaves-pair-without-leader.md) | Sound by reading. No rule grants a vote, acknowledges an entry or confirms a read. Both waits are bounded. |
| [The shares of large lock waiters](bug-lock-waiters-hold-large-commit-budget.md) | Sound by reading. A share is released once, and a coordinator counts a call as parked once. |
| The removal of `isFilledByAnother` | It affects only admission. Both tests of a small client's window passed 10 of 10 runs. |

## The oracle

A commit with a true condition on existence can now get a lower timestamp than an acknowledged write of a field of that key.

- The condition has the same result before and after that write, so P6 and P7 hold in all that the caller learns.
- Whoever sees the commit and reads the key gets that write by P7 itself, since it was acknowledged before the commit was submitted. That check is unchanged.
- A commit that also writes the key is still checked against all its writes. So is one with a condition on its version or absence.
- The creating write has a lower timestamp than the commit, so reads, watches and feeds have it first.

One gap remains: the oracle does not follow the conditions of the creating write, as it does not for a counter bound. The agent covers them, because createdTs is at least that write's originTs.

## Real processes

Three nodes with nine shards served 30 workers on six keys, for 40 s per run. They mixed puts, deletes, writes of fields and counters, conditions, closures and reads.
The faults were kills, pauses, cut links between nodes, cut-off shards, and lost, duplicated and delayed messages.

The reviewer's checker replayed the commits in the order of their versions and of a feed. It checked true and failed conditions, snapshots, recency and real-time order.
It reported 257 violations in a record from which 5% of the commits were removed.

| Nodes | Client | Calls | Violations |
|---|---|---|---|
| One of 0.5.0, two with the race detector | New | 4,314 | 0 |
| Two of 0.5.0, one new | New | 5,502 | 0 |
| New | 0.5.0 | 13,343 | 0 |
| New, with the race detector | New, with the race detector | 4,750 | 0 |

No race was reported. No counter shows how often C16 held a Prepare back. Watches, relays, tickets and wrong clocks were not run.
