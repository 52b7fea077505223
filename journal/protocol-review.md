# A safety review of the protocol changes since a4de8f6

The first version of O6 was unsafe and passed 5,000 seeds ([hot-key-refresh.md](hot-key-refresh.md)). So every later change to the
agent, the writer and the store's data path was read again by a model that had not written it, looking for a wrong answer or a
lost write. None was found, and nothing was reverted. Several clauses had no test that could fail, and three were wrongly called redundant.

## Arguments

**O6.** The check shows that the agent owned the shard after the read's keys were loaded and r was fixed. A successor's versions commit
above the ceiling, which covers r. So only what the agent learns after the check can make the reply wrong:

| Learned after the check | Why the reply is right | Mutation |
|---|---|---|
| Committed, or another attempt committed | A commit CAS expects a stored record, so no delayed CAS recreates one. | |
| Aborted | Below idHorizon it is reported as expired. | `O3.abortedAsExpired` |
| Expired | The read waits for a CAS, which has its own check (G3). | `G3.casFirst` |
| Undecided, from another agent | That agent marks the answer if the record may have been recreated. | `O6.marked`, `O6.recreated` |
| Undecided, from this agent's memory | It wrote the record, and a check followed; or it loaded it, and counts that. | `O6.localPending` |
| Either of those after the reply is built | validUntilTs is not extended. | `O6.extension` |
| A reloaded key | A successor may have deleted the record, so the read passes another check. | `O6.reload` |
| A Resolve | The writer sends only true ones. | `C8.expired` |

The local case is real but needs three agents: the first stores the version, the second begins and commits before it loads the key, and the third collects.

**O7** was added after this review, with this argument by its author. The check in O6 does two things. It validates the loaded keys, which a relaxed Get
may have read after a successor collected them; an earlier check does that too, if it started after the load. And it shows that no successor had acknowledged a write when the
request arrived. Only a Read needs that: the timestamp of a ReadAt is given, and a successor's versions commit above the stored ceiling, which the reply waits for. Between the
earlier check and the reply the key changes only as in the table, or by a CAS, which completes only with a check. The mutations are `O7.read`, `O7.loaded`, `O7.doubtful` and `O7.ceiling`.

**A covered ReadAt (R4).** When a refresh of the whole key at t has completed, each version that is still undecided commits above t, and so does each one that
is acknowledged later. A ReadAt at or below t therefore awaits nothing. A reload forgets t. The refresh of a Prepare skips versions, and does not count (`R4.coversKey`).

**One timestamp per flush.** It is above every earlier reading of the clock, so "undecided at it" was learned after the requests arrived. Each
load renews it. Within a flush no outcome arrives, and a version added in it is unacknowledged. So requests that select the same versions await the same
ones. Reads of named fields, writes of fields, ReadAt and repeated Prepares select differently, and do not share.

**Shared and reused memory.** The agent never modifies or appends to a loaded value. The bundled store reuses a record only if no lookup, scan or flush has
it: the first two clear `isPrivate` under the table's mutex, and a flush stops using its records before they become clean. The etcd and PostgreSQL stores return
buffers of their own, and `kvtest` checks that results are stable. The comment of `SingleKeyStore.Get` lacked this requirement, and now states it.

**Missed keys.** `Load` holds the generation lock, so a newer record that a concurrent flush has ingested is still in the table, and wins.

**Cold rewrites, deferred Resolves, reservations and the scan pause** change only when a permitted step happens.

**Snapshots.** A base at or below S has folded nothing above S, and any other is answered from a pre-image or not at all. A tombstone above S can be deleted only under a
stored settledTs above S, which was proposed after the pin. An agent that never saw the pin has a ceiling below S, so it deletes neither that tombstone nor a pre-image.

## Three mutations were wrongly listed as redundant

- `G3.casFirst` drops an expired version before its CAS. It was harmless while the ownership check followed the Status reply. Under O6 it gives a stale read.
- `C8.expired` retracts an attempt whose Commit was answered "expired". Before O6 only a deposed agent could still hold the version, and its check failed.
  Now its check may have passed. The writer never did this, but nothing would have noticed.
- `T1.messages` ignores the clocks in messages. A restore passes its timestamp in that way (S7). S7 and S8 had no mutation at all.

## Why random seeds missed the flaw

It needs a query delayed past collection, at an agent that notices neither the delay nor its successor. The client must also use the wrong reply, and it has
usually had the successor's by then. The profile `queries` supplies the first, and the oracle now checks each read reply when it is sent. With the
first version of O6 restored (`mutate -run O6.marked -seeds 5000 -detector PROFILE`):

| Profile | Replies checked | First failing seed |
|---|---|---|
| `takeovers`, `exceptions` | When sent | None in 5,000 each |
| `queries` | At the client only | 603 |
| `queries` | When sent | 71 |
| `all` | When sent | 659 |

Nine mutations needed 1,000 to 6,500 seeds, so any change to the random choices might have let one survive. Each now has a scripted race.

## END_RESTORE did not name its restore

A copy that was delayed until a second restore of the same cluster had begun opened the shard early. The review left that, and
`TestLateEndOfEarlierRestoreDoesNotOpenShard` reproduced it later. The request now names the time of its restore (S8).

A run learns that time first, and then sees every item committed: by its own commits, or in a progress item that it reads afterwards. A restore that
begins after that takes a higher time, whatever the clocks say. Storing the time in the progress item was rejected: if two runs start together and
the one with the higher time dies, no resumption could open the shards. Two restores of *different* backups that both find the cluster
empty are still not excluded; the earlier one now fails when it tries to open the shards.
