# Review of capacity reservations, late Prepares and sessions across histories

State: three faults found at ef757b33, each repeated on real processes with a control. No run changed an outcome.

A model that wrote none of it compared C8, C14, S8 and "Sessions and later histories" with the code, and ran them. The host was busy, so the runs show answers and progress, not rates.
The verdicts in the tables come from reading, unless they name a run.

## Faults

1. **One slow store server stops the large commits of the others (C14).** With 800 ms added to one of two etcd servers, 53% and 67% of the 100 KB commits on the healthy one were refused, at 10 per second.
   0.5.0 refused none, with a median of 20 ms. The slow server's own shards committed 37 in 20 s, against 170. The latency is one value per node, and is taken for a lack of bandwidth.
2. **A token survives a return to a longer history (rule 5).** After an accepted loss on an old copy, and a second one on the original store, a token of the discarded history committed a card without its removal.
   The halt stores no previous term, so write counts of diverged histories are compared. The bundled store refuses such tokens.
3. **`restore --discard-writes` starts the new history before it checks the backup's files.** It exits with 2 for a missing file, and the old data directories then no longer serve.

## C8 and C14

| Clause | Verdict |
|---|---|
| An agent refuses the Prepares of retracted or aborted attempts | Holds. Only a Resolve without a commitTs enters the set, and the hash covers the ID, the number and the nonce. A release of capacity ends at the node, before the agent. |
| A Resolve also goes to a silent leader | Safe, since it equals a duplicate. |
| A reservation has no effect on any outcome | Holds. It is a Status query before an attempt, and a refusal precedes the agent. |
| A granted or repeated Prepare meets only the memory limits | Holds. The writer clears `can_reserve`. |
| Longer timeouts and guards are safe | Holds. They are bounded by 30 s and 8 s, and change only when an attempt may be aborted. |
| The oldest refused transaction may exceed the capacity | No caller starved in any run, but no run isolated this rule. |
| A slow node executes and accepts less | Safe, but fault 1. A server that is down has no such effect: 219 of 219 commits on the other succeeded. |
| A node ceases to be slow | It did within seconds of each fault, under load. The latency decays per sample, not with time, so an idle node stays slow for its next 10 to 25 large Prepares (computed). |
| Clocks | The queue uses the monotonic clock, and IDs only for its order. No run changed a clock. |

## Sessions and later histories

| Clause | Verdict |
|---|---|
| 1. Comparison | Holds for the bundled store, also after a return to abandoned disks (run). No token was refused without a loss. |
| 2. Fresh replies | Holds. `verifyPosition` waits while the shard's last reply precedes H. |
| 3. Limit | Holds. The check is in `postToAgent`, so it also covers a Prepare that has waited in the queue. Both starts of a session's task pass the callback. |
| 4. Retention | Holds. The position becomes a requirement before it is cleared. The TypeScript client was only read. |
| 5. Outside stores | Holds for a store that returns to an ancestor of its state (run). Otherwise fault 2. Renewals before the halt, by an agent that does not know of the loss, raise the stored count too; that was not run. |
| Safety | Holds under its stated conditions, except for fault 2. |
| S8, the mark | Holds. Successors and forced configurations copy it, and a takeover keeps the restore's time. A late request that opens the shard, from an earlier restore, would also store a time; that was not run. |

One gap of liveness was only read: `verifySession` returns without raising the limit if the session has neither a requirement nor a last shard. A session that already has a limit,
from a token without a position, would then time out on a later history until another shard answers it.

After any `node add`, `restore --discard-writes` is refused until that node's certificate is deleted. The message says to start the node, although it runs, and the runbook omits the step.

## Runs

| Run | Result |
|---|---|
| Tokens of 0.5.0, and of 0.4.0, through an upgrade, three lossless acceptances, a rebuild, a move, a restore into erased nodes and a restart of all nodes; at a running and at a new coordinator | 864 commits per release. Exactly the tokens from before the restore were refused. |
| Long Go sessions with closures and conditions of 80 KB to 1.2 MB, through three lossless acceptances; clients of this release and of 0.5.0 | 10,790 commits, no refused session, no violation |
| The same load with values up to 400 KB, under pauses and kills: three nodes; one of them 0.5.0; six nodes with relays configured, whose use was not confirmed | 9,168 commits, no violation. Wide, narrow and hot transactions all progressed. |
| 48 callers with commits of 2 MB and repeated IDs, through a coordinator of each release, under pauses | 756 acknowledged and 756 stored; at least 11 per caller |
| A hot key with values of 500 KB, and pauses of two nodes, beside commits of 100 KB | None of those failed, as with 0.5.0 |

The checker of the Go runs compares the keys of each group, the acknowledged counts, duplicates of a sequence number, and the error classes.

## Tests

- `TestHaltLastsUntilTheLossIsAccepted` keeps every assertion of 398f0573, and passes on PostgreSQL and etcd. It now expects one refusal, with its exit code and text, before the next `put`.
  Its second loss returns to the same old copy, so it cannot show fault 2.
- `TestAcceptedLossExpiresFeedCursors` has the same addition, and passed 3 of 3 runs. Its pattern also accepts the mark "(unit continues)" on the first line. It still requires exactly those two values in order.
  Both tests are as strict as before, apart from the intended refusal.
- No test file of 398f0573 under `internal/server/agenthost` or `internal/verify/bench` has changed; all differences are new files. The tests of the agent host, the writer, the router and the leases pass. Those of `bench` were not run.
- Two tests that are new since then were edited. That of retracted Prepares lost its assertion on a late Prepare, which moved to the agent with the rule.
  `TestTimeAccountingFindsADelayedNode` became `TestTimeAccountingShowsDelayedMessagesAsTransit`, which delays all nodes and no longer checks that the report names the faulty one. That is weaker than its first form.
