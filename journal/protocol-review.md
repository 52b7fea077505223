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

# Second review: the changes after 561a021

A model that had written none of them read the commits up to d1cf628, except some changes of commands, scripts and documents. It found no wrong answer, lost write, data race or gain of privilege.
It found one new loss of service, an older one, and a gap in the tests. A data directory of a4de8f6 with 501 items, one of 6 MB, opened unchanged.
[review.md](review.md#fifth-review-the-changes-after-561a021) has the changed tests.

## Arguments

| Change | Why it is safe |
|---|---|
| C2 after the CAS | The version has no acknowledgment until the reply, whose minCommitTs follows the refresh. The refresh now follows the CAS's ownership check, so a doubtful status requires another one, as for a read. |
| C3 overtaking, room, wide and late turns | They only order waiters. A condition is still evaluated in one step with the search for undecided versions, and a write still waits for every evaluated guard. |
| R3, validUntilTs above the clock | The key has no undecided version then. A later one is acknowledged by this agent once its clock has passed the value, also after an eviction, or by a successor above the ceiling, which bounds the value. |
| R3, the raised timestamp | It is a ReadAt inside the Read: at most the clock, covered by the ceiling, and refreshed again. Recency was settled by the first refresh. |
| O7, the covered ReadAt, S8 | The arguments above hold. An adopted check carries the count of doubtful statuses from its own start. |
| Queued status queries | An answer "undecided" counts for the timestamp in its own query, and the attempt is queued again if a request needs more. |
| No Resolve to the status shard | A Resolve was never required. |
| Refusal by a congested node | It precedes the operation's first message, so "not committed" is true. |
| Relays | A destination treats a relayed request as a client's, and drops replies and snapshot requests in it. A returned request goes only to its origin, so no node sends a client's bytes as its own. Connection IDs do not repeat within a process, and a return address ends with its connection. |
| Delayed and fragmented Raft frames | Both are flushed or dropped before a new incarnation of the peer is accepted. A placeholder is larger than every entry that is sent whole, and the log writer replaces it or fails. |
| Values with headroom | The store writes only the headroom, a repeated CAS has none, and a leader's records never enter the pool. |
| Concurrent reads of missed keys | The helpers end inside `Load`, which holds the generation lock. |
| Bootstrap | Messages from other roles are dropped. A permit names a data directory, and the marker is durable before it. |

## One large commit made its shard refuse all others

8ef47a9 bounded an agent's pending bytes by the memory budget, down to 2 MiB, and a request may have 16 MiB. On three nodes with `GOMEMLIMIT=384MiB`, at 500
transactions per second, one put of 6 MB per second made 114 other transactions fail as overloaded, 2.3%. With 16 GiB none did. d70f0e4 counts large and small requests separately.

## Updates of one key collapse beyond their timeout

`jubilee bench --workload hot-update --keys 2000 --storage-nodes 3 --rate 1500 --duration 8s --timeout 2s` committed 22 and 17 transactions per second. With `--max-outstanding 4`, in alternating
runs on the same busy machine, it committed 170 and 131. 561a021 committed 21, so the cause is older. [hot-keys.md](hot-keys.md#turns-that-came-too-late) has the cause, the fix and what remains.
After the fix, one such pair of runs committed 172 and 206.

## No fault test reached the mechanisms of a large cluster

Relays start at 64 nodes, and agent rounds, delayed Raft frames and the catch-up limit at a high rate. Each had unit tests, but the history checker never saw them under faults.

| Option | Verdict |
|---|---|
| 64 processes under load | Too much for a test on two cores |
| Flags or variables that lower the thresholds | Five packages would carry settings that only a test uses. |
| Edit the thresholds for one build, as the mutation checks do | Chosen: `internal/verify/largecluster`. An edit that no longer applies fails the test, and so does a mechanism that no process reached. |

The thresholds have since become [tuning values](../docs/tuning.md), and [the edits are gone](new-user.md#test-tools).

It passed 20 runs on two cores, and 5 with every process under the race detector. The same build measured a faulty relay, on 12 nodes of a shared machine, with one run each.
The figures are for the transactions that use no shard of that node:

| Fault of one node | Commit p99 without relays | With relays | Refused or timed out |
|---|---|---|---|
| Paused for 6 s | 85 ms, from 165 ms before | 155 ms, from 128 ms before | None |
| Each message delayed by up to 400 ms | 28 ms, at most 70 ms | 100 ms, at most 842 ms | None |

So a slow relay delays other shards until its origins leave it, and does not block them. One that adds less than 250 ms is left only if it reports itself slow or busy.
No test shows that a node drops a reply that a client sends as a request. Such a reply would also need the random ID of a query.
