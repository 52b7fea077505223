# Review of recreated shards, the oracle and the wait of `accept-loss`

A model reviewed these changes, which it had not written. The mutations of bc86a7e5, and all of T2, C3, C15 and C17, were detected, the latter at 2d91e389 or later.

| Change | Verdict |
|---|---|
| bc86a7e5, lost sessions on recreated shards and after a halt of an earlier release | Correct in histories that this release or 0.5.0 has started. In those of 0.4.0, it [compared no term](bug-old-history-hides-lost-session.md), or [the wrong one](bug-old-history-refuses-intact-session.md). Both are fixed. |
| 5f4005c4 and 2d91e389, the [oracle's rule for a failed condition on a whole item](bug-oracle-overstates-failed-version.md) | The oracle was wrong, and the product is right. The new rule is as strict for every promise. |
| 40f37d35, the [wait for a starting node](bug-accept-loss-refuses-starting-node.md) | Correct. A node listens only after it has published its replicas, so it cannot count as empty while it opens its data. |

## The oracle

In three traces, the refusal's timestamp is above the required version, and another session's later write W2 was acknowledged before the call began.
In the fourth, the read of C15 finds the item, and W2 only changes entries. The same simulated client had committed W2, but in an earlier session.

- **P6.** The condition is false after both writes. The check for `false-conflict` precedes the new clause, and is unchanged.
- **P3.** The result names the condition and no version, so the session has not read W2. Its token must still cover the last write that made the condition false.
- **P1 and P7.** Every later call of the session begins after the acknowledgement of W2. The checks for `stale-read`, `write-order` and `real-time-order` use that order, and no token.

The new clause runs only where the former one reported a violation. So every run that passed before has the same checks and dependencies. Its test failed with each of its three parts removed.

## Runs

These used real processes. Each ran once, unless it has a count.

| Case | Result |
|---|---|
| 12 rolling upgrades from 0.4.0 or 0.5.0, on PostgreSQL or etcd, 10 of them with an accepted loss. Each had 24 stops, kills and pauses of agents, beside counters. | None of the 75 tokens per run was refused, and no counter was wrong. |
| Then a return to an older copy, and `accept-loss --store` | All 36 lost tokens were refused. So were 21 to 39 intact ones per run if a fault followed each token at once, and 0 to 3 if it followed after 1 s. The two that were examined were one renewal before a takeover, which is the [documented cost](../docs/recovery.md#sessions-after-a-loss). |
| An intact node with the latest write starts 1 to 6 s after `accept-loss`, six times | The write remained. |
| An empty node starts 7 s after the command, or never | The shards resumed, or the command exited with 2 after 10 s. With `--timeout 4s`, it exits with 1 and the same advice. |

## Agents of 0.4.0 on a recreated store

Beside an agent of this release, they stayed halted. Alone and with their state files, they halted, and served after a restart, as after any loss; the lost session was refused after the upgrade.
Alone and without those files, they served at once, and the session continued. That is the [undetected rollback](bug-outside-store-rollback-undetected.md), since 0.4.0 acquires any marked lease.
A lease in the finalized format would stop them, but would also finalize a cluster without its operator's command. That was not tried. The procedure now says to upgrade the agents first.

## Not tested

Custom stores, a store so slow that a leader query exceeds its 1 s, and `accept-loss` with five replicas.
