# Adapters for PostgreSQL and etcd

## Problem

An agent submits many small batches per shard, and each batch of writes ends with a Get that must follow them. A request and a sync per
operation would waste the store. The adapters may use only single-key conditions, and must work on servers with default limits.

`kv/adapter` gives each server a few workers for reads and a few for writes. An idle worker starts at once; batches that arrive meanwhile,
of any shard, share the next call and their final Gets. The worker counts (3 and 4 for PostgreSQL, 4 and 8 for etcd) were not tuned.

## PostgreSQL

One round trip carries `BEGIN`, the writes, `COMMIT`, and a read of the final Gets. Versions come from an identity column. `xmin` wraps
around, and a counter in the row restarts after a deletion.

**A statement per row, or per run of rows.** Writes are sorted by key, so duelling agents cannot deadlock. One statement per kind of write
would lose that order, and `MERGE` raises an error on a concurrent insert. One statement per run of consecutive writes of one kind keeps
it. With `boards` and 1,024 in progress, on one server and a heavily loaded machine, alternating:

| | Per row (`1503659`) | Per run |
|---|---|---|
| Server CPU per transaction, µs | 439; 443; 295 | 358; 273; 272 |
| Transactions/s | 9,232; 7,603; 10,737 | 9,026; 12,137; 10,869 |

CPU time fell in each pair. The throughput ranges overlap. The join brought a hazard: for a table analyzed with 3 rows, the cached plan
scanned the whole table in the outer loop, and an idle new cluster is that small. A `LIMIT` that removes nothing lowers the estimate for
the arrays to one row. A test checks the plans for 2 to 11 rows.

**Synchronous replication has two gaps**, and `TestStandbys` covers both.

- Canceling a commit that waits for a standby makes it visible, unreplicated. pgx sends a cancel request whenever a context expires
  (`asyncClose`). An agent would then read its own write and acknowledge it. The adapter's dialer refuses that one connection.
- A restarted primary shows such commits too. Each new session therefore commits a write before its first read.

Without cancellation, backends pile up behind a lost standby. A new session gives up if one has waited for 3 s.

Forcing `synchronous_commit` on in the session was possible. Refusing it was chosen, because an operator who turned it off should learn
of the conflict.

**An agent that vanishes in the middle of a batch.** The batch is one pipelined round trip, so I had assumed that the server never waits for
the client while it holds locks. It does when the batch spans several packets: it executes the first statements, and then reads. The row locks
stopped every shard that shared a call with a locked key, and each timed-out call left a backend waiting, until `max_connections` was reached.

| Option | Result |
|---|---|
| Cancel the waiting statement | Unsafe; see the first gap above. |
| TCP keepalives on the server | Detects a vanished host, but a paused process's kernel answers them. Kept, because it also frees idle connections. |
| **`transaction_timeout` and `lock_timeout`** | Chosen. The first equals the call's own timeout, so it fails no call that could have succeeded. A large write raises it for its transaction. |

**Failover.** The adapter had replaced pgx's `ValidateConnect`, which is how pgx implements `target_session_attrs`. A demoted primary with
`default_transaction_read_only` was therefore used forever. A host must now be writable, whatever the URL says. A standby or a read-only server
was also classed as a configuration error, so an agent that started during a failover exited for good. Fixing that exposed another gap: the
check for asynchronous standbys ran only in `Open`, and so never for a server that was down at that time. It now runs on the first connection.

## etcd

A request is a `Txn` of nested single-key `Txn`s, followed by the final Gets, so one mismatch affects no other write. The version is the
modification revision. The default `--max-txn-ops` of 128 leaves 127, because nesting counts (`checkTxnRequest`).

**Large values.** A request has at most 1.5 MiB, and a record with a 1 MiB value and one tentative version has 2 MiB. Refusing it would make
the agent retry forever, and raising the limit is not ours to ask. Values above 256 KiB go into immutable fragments, which one CAS of the
head installs. The hard part is deleting fragments while a delayed CAS may still install them:

| Option | Result |
|---|---|
| Delete by age | Depends on a clock. |
| Make the CAS require that the fragments exist | A condition on a second key. |
| **Name the fragments after the revision that the CAS expects** | Chosen. Once the head has another revision, that CAS can never apply. |

"Absent" can recur, so a large creation first writes a reservation, which reads as absent and has a revision. If a writer crashes and the
key is never written again, its fragments remain.

**`--unsafe-no-fsync`** appears in no API. `WAL.sync` returns before it updates its histogram, so the adapter logs a write and checks that
the count in `/metrics` rises. A stalled disk looks the same, so the total must also be no more than startup and segment cuts explain. The
adapter's tests, this one included, passed on etcd 3.4.16 and 3.7.4.

**Releases with stale reads.** etcd repeated an unanswered ReadIndex request under the same ID, so a delayed heartbeat response could confirm
a later read ([etcd 20418](https://github.com/etcd-io/etcd/issues/20418)). Its changelogs list the fix in 3.5.28 and 3.6.9. The sources agree: 3.6.8
reuses the ID, and 3.6.9 and 3.7.0 take a new one. The adapter refuses everything older, a real 3.6.8 included. It refuses all of 3.4, whose backport I did
not verify. The stale read itself was not reproduced. Some releases give the status, which has the version, only to the root role, so the adapter
falls back to `/version`, and refuses a member that reveals neither.

The changelog of 3.5.36 lists a second stale read: a leader that has removed itself from a cluster of two answers ReadIndex alone. Raft 3.7.0
still has that code, and etcd 3.7.4 does not set `StepDownOnRemoval`. Refusing it would refuse the release that the tests use, and it needs a
cluster that shrinks to one member, so the manual states it instead. The bundled store sets that option.

**History.** The manual recommended a retention of 5 minutes, which I had sized for idle lease renewals. At 1,000 transactions/s that reached
the limit of 70% of the quota in 210 s, before the first compaction: about 7 KB per transaction. The adapter needs history only between reading a head
and its fragments, so the manual now says 10 s. One member with that setting served `boards` at 1,000/s on 50,000 keys for 420 s, with no failure,
no violation in 425,263 transactions, and at most 279 MB in use. Compacting from the agents would need no setting, but would break other applications' watches.

**A failed leader.** I expected an outage as long as etcd's election. It was 5 s, because etcd never answers a write that the old leader
dropped, and those requests held every worker until their timeout. Requests now end when a probe sees a new Raft term. With three members
at 300 transactions/s, one leader paused and the next killed, one run each (the first over TLS, on a busier machine):

| | Seconds with no commit, per fault | Failed transactions |
|---|---|---|
| Timeout only | 4 to 5 | 725 |
| End with the term | about 2 | 0 |

## Against the stores' own transactions

[results-e4c8eb3.md](results-e4c8eb3.md#jubilee-on-postgresql-and-etcd) has the figures. The VM's cores waited 53 to 149 s for the host in
each 55 s run, so the ranges are wide.

All three `boards` runs of etcd's own transactions failed the checker, and their histories were lost with the VM. A local run failed too,
because two commits had one version: a `Txn` that only deletes absent keys creates no revision. That is a defect of the benchmark's driver,
not of etcd or the adapter. Such a commit now also puts a marker key. The `boards` runs on etcd were repeated with it, and passed.
