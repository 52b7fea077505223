# Independent audit

## Problem

The benchmark's checker and the simulation's oracle were written with knowledge of the protocol, so they can share its
mistakes. The audit was written from the requirements, the public interface and the user documents, without reading
`internal/verify/history`, `internal/verify/workload` or `internal/verify/bench`. Its only internal imports are the admin client and the
configuration loader, for message faults, and `internal/base/wait`.

## Promises and their checks

| Promise | Check (violation name) |
|---|---|
| Durability; recency for any client | A read contains every commit that any earlier call showed (`stale-read`). Every set is read after a final kill of all nodes. |
| Atomicity; one snapshot per read and per closure run | `cycle`, `forked-set`, `wrong-total`, `partial-removal` |
| No part of an aborted transaction | `aborted-and-committed`, `unwritten-member` |
| Causality, own writes, monotonic reads; merged tokens; tokens from Settle and GetOutcome | Session edges in the graph (`cycle`) |
| The contractor case, with the removal learned from a commit, a read, a failed condition, an outcome or `afterTransactionIds` | `contractor-leak` |
| `afterTransactionIds`; a library session settles its unknown commit first | `uncommitted-predecessor`, `cycle` |
| At most once, also concurrently and after expiry | `wrong-count`, `two-versions` |
| One body per ID; `already_exists` only for another body | `two-bodies`, `false-reuse`, `lost-commit` |
| Outcomes are final; an ID lasts for the retention | `aborted-and-committed`, `undecided-again`, `early-expiry` |
| A refused call executes nothing | `refused-and-committed` |
| Serializable conditions and closures, also by field | `cycle`, `write-skew`, `wrong-total` |
| Put replaces, delete removes, re-creation; versions identify states | `wrong-register`, `wrong-version` |
| Pages are ordered and complete; items match the request; the header repeats the token | `invalid-reply`, `stale-read` |
| Unreachable shards and orphans give no wrong result | All of the above, under faults, with 8% of commits abandoned within 8 ms |
| Nodes restart from their `command` with any disk, and recover with no operator | Three voting replicas per shard within 2 minutes of each fault; no node exits by itself (`crash`) |
| Metadata is bounded | At the end, no tentative version or tombstone, and with a 5 s retention no status record |
| No values or credentials in errors and logs | `disclosure` |
| A reservation changes no result | Half of the reads before a conditional commit reserve their keys; the checks above |
| An export is one snapshot with every earlier commit | `--snapshots` records it as one read of all sets and accounts: `stale-read`, `cycle`, `wrong-total` |
| So is a backup, also when restored with another shard count | The newest three are restored into new clusters, exported, and recorded with the backup's start and end |
| A cluster shows nothing of a restore until it shows everything, also after crashes | Each of those restores is killed with all nodes of its target, and resumed, while a client reads single keys: `invalid-reply` |
| Nodes are added, drained, activated, replaced and removed under load; a move continues after any crash | `--overlap`: all of the above, and `node wait-balanced` succeeds within 2 minutes of each round |
| A dead node's replicas are rebuilt with no operator; restarts then do not wait for it | The same, followed by a restart of three nodes |
| A removed node serves nothing, with any disk | The three newest removed nodes restart in each round, with old or empty directories |
| After `node wait-stoppable`, the node's disk can be lost | It precedes every disk fault of `--overlap` |
| No call is refused during a rotation | `--rotate`: `invalid-reply`; the same checks pass with new certificates and API tokens |
| The same guarantees on PostgreSQL and etcd | `--store`, with faults of the agent nodes |
| JSON shapes, error codes, limits, exit codes, loopback and TLS defaults, refusal of bad input | One-time scripts, below |

Not checked here: speed, the rate on a hot key, latency on healthy shards during a cut-off, wrong wall clocks,
full disks, the gRPC encoding, the TypeScript client, crashes of an outside store, `--resume` other than that of `restore`, commits during a restore, the placement of status keys for a very busy list, `node set-address`, a `cluster.yaml` with only seeds,
the last step of rotating the session token key, metrics and traces, and that a condition reported as false really was false.
Power loss is checked only [on separate machines](#on-separate-machines).

## Method

Each transaction adds its own number to one to three sets and increments their counters, so a read lists exactly what it
sees. The states of one set must form a chain. Each state becomes two nodes of a graph: its new members precede them, its
readers are between them, and later writers follow. With session edges, the graph must be acyclic. That needs no
version order, and the edge count is linear in the history.

Real time is an atomic counter in the audit process. It is used for recency only. Edges from real time between
commits would be wrong: without a token, their order is not promised.

## Results

All runs were on a shared VM, those through 0880ad3 on 6 cores under other load. The last two ran concurrently. None
found a violation.

| Commit | Flags | Faults | Calls |
|---|---|---|---|
| c968f6f | `--seed 2 --duration 4m` | 35 | 94,535 |
| c968f6f | `--seed 3 --duration 4m --id-retention 10m --storage-nodes 4 --shards 8 --fault-time 1500ms` | 65 | 78,570 |
| c13f464 | `--seed 4 --duration 6m` | 47 | 167,658 |
| a22dc85 | `--seed 5 --duration 5m --fault-time 4s`, only kills and disk faults | 29 | 130,593 |
| d282748 (not kept) | `--seed 6 --duration 6m` | 44 | 244,701 |
| d282748 (not kept) | `--seed 7 --duration 90s --clients 1500 --id-retention 10m --storage-nodes 6 --shards 12` (overload: 78,068 commits refused) | 11 | 538,210 |
| 35b68bd | `--seed 8 --duration 150s --clients 16 --fault-time 2s`, everything built with `-race` | 16 | 27,218 |
| 8668e9e (not kept) | `--seed 9 --duration 4m` | 49 | 172,179 |
| 467a0ef | `--seed 10 --duration 5m` | 70 | 344,073 |
| 0880ad3 | `--seed 11 --duration 3m --id-retention 10m --storage-nodes 4 --shards 8 --fault-time 1500ms` | 60 | 171,326 |
| d9228f8 | `--seed 11 --duration 4m` | 57 | 423,592 |
| d9228f8 | `--seed 12 --duration 4m --id-retention 10m --storage-nodes 4 --shards 8 --fault-time 1500ms` | 90 | 368,729 |

The first two runs used the audit before its first commit. The slowest recovery was 26 s, a rebuild after corruption under load.

## The audit can fail

`check_test.go` has a history for each anomaly. `--faults restore-all` is in the test suite and must give `stale-read`.
Entries of the mutation table were also built into the real nodes with `go build -overlay`, for one run of at most 15 s of traffic each:

| Mutation | Reported as |
|---|---|
| R1.refresh | `contractor-leak`, `partial-removal` |
| R4.readAt | `cycle`, `wrong-register`, `wrong-total` |
| R5.reread | `partial-removal`, `wrong-total` |
| R6.field | `wrong-total` |
| C1.committed | `wrong-count` |
| C3.guard | `cycle` |
| C9.unknown | `aborted-and-committed` |
| T2.afterIDs | `contractor-leak`, `uncommitted-predecessor` |
| T4.digest | `two-bodies` |
| T2.read, T2.commit, T2.foundCommitted | `cycle`, in runs with 8 rounds of idle trials |
| C2.refresh, C5.token, T2.settle | **Not detected.** Only the simulation covers these. |

Wrong guesses:

- **More load finds more.** Not for tokens. Every message carries a clock, so under load all shards agree, and a build that
  ignored the token of a read passed. Clocks differ only on an idle cluster after a takeover, as seen by new clients. The idle trials do that.
- **Small values exercise the store.** The first runs wrote too little to reach the log retention. One family now writes 720 KB values.
- **Mutating the nodes mutates the system.** The protocol's writer also runs inside the audit. Three mutations
  went undetected until the audit was built with the same overlay.

## Interface and bad input

Scripts made about 250 calls, commands and raw connections against `jubilee up`: each limit at and beyond its boundary, each error code,
forged tokens, exit codes, reopening after SIGKILL, and plaintext, foreign, oversized and forbidden frames on a storage port.
They confirmed the rows of the fault table in `docs/guarantees.md` for `--lost-nodes` and for two and three wiped disks. All 15 fuzz
targets ran for 20 s each without a failure.

| Finding | Cause | Fix and regression test |
|---|---|---|
| 48 concurrent requests of 3 MB raised a coordinator to 5.3 GB. | The byte limit counted encoded sizes, and an empty write grows about 30 times. | Large requests are decoded one at a time, and elements count toward the limit: 0.56 and 0.93 GB in two runs. `TestDecodedElementsCountTowardTheByteLimit`, `TestLargeRequestsAreDecodedOneAtATime` |
| A `Content-Length` of 1 TiB got no reply until the body arrived. | The refusal waited to discard 256 MiB. | `TestContentLengthBeyondDiscardLimitIsRefusedBeforeTheBody` |
| Exactly 16 MiB of keys and values, or 64 MiB in a reply, is refused. | The limits include an overhead per element. | Stated in `docs/api.md`, with the tolerance for future IDs. |
| Deleting one field and adding another is refused on an item with 100,000 fields. | The overflow check ignores deletions. | Stated in `docs/api.md`. |

Open:

- The flood above has bounded memory but is not refused quickly: its last reply took 23 s and 40 s in the two runs.
- 24 concurrent reads of 60 MiB raised each storage node by about 1 GB, and 20 of them timed out. Nothing bounds the sum of replies in progress.
- 700 idle unauthenticated connections to a storage port delayed a new connection by 5 s. Existing ones were served.
- A usage error repeats the unexpected command-line argument, which can be a value that the user meant to store.

## Second audit: membership, snapshots and rotation

The first audit injected one fault at a time into a fixed cluster. The new rules concern conjunctions, so a round of `--overlap` runs these
concurrently: one or two membership commands, faults on up to all nodes, and at most one disk fault, which is an empty disk, a copy from any earlier round, or
the node's death. The dead node timeout is 3 s. A round with a death has no restart, since that conjunction is a [documented limit](../docs/membership.md#limits).

### Findings

No run showed a wrong answer or a lost write.

| Finding | Cause | Status |
|---|---|---|
| **If a node died while one of its shards was moving another replica, that shard kept two voters for ever**, and its move kept one of the 16 slots. Three of three runs stalled, within 2, 10 and 18 rounds. | A move ends only when all three desired replicas are current, and the planner gave no second move to a moving shard. Its model ended a move as soon as the target was in service, so its tests could not see this. | Fixed: the move is changed to replace the dead replica first. `TestMoveFinishesAfterAnyOfItsNodesHaveDied` fails for about half of its 200 seeds without the fix. |
| A new admin client takes the table of the first node that answers. From a removed node or an old disk, that table lacks newer nodes, and a request to one of them fails with "has no node with id". | `Follower.Fetch` returns after one answer. | Fixed: `FetchUntil` asks further nodes until the table lists the node, or is newer. `TestNewAdminClientLooksBeyondARemovedNode` fails without it. |
| The dead node timeout restarts when the leader of shard 0 changes, and leaders now also move by load. | Each controller started its timers at 0. | Fixed: probes list the outages, and a successor continues them once the node has left its own probes unanswered for 2 s. Storing them in the table would cost a version per outage, and end the initial placement. With a timeout of 15 s and a pause of the controller every 6 s, `TestNodeIsMarkedDeadWhileTheControllerKeepsChanging` took 40 s; without the fix it reached its limit of 4 minutes. |

The audit itself was wrong three times:

- The three stalled runs each reported a `cycle` of one transaction and one state. In the one that was examined, the run had ended before its final reads, and
  the checker put a conditional write that nobody had read both before and after the last state. The other two had the same form, also at the end
  of the history, which was not kept. The [third audit](#the-cycles-of-the-stalled-runs) reproduced them.
- One run (seed 9, 40 shards) did not recover, because the second finding kept the audit from ending its own partition.
- A rehearsal passed although every HTTP call had failed. The audit now requires a commit through each kind of endpoint.

### On one machine

These runs had the fix, on a VM with a load average of 50 to 230 on 32 cores. All passed. Unless stated, they had 6 storage nodes at first, and 12 shards.
Steps include the membership commands and the final restarts.

| Commit | Flags | Rounds | Steps | Calls |
|---|---|---|---|---|
| 45fbd87 | Seeds 1, 3, 4 and 5: `--overlap --snapshots --rotate --duration 4m` | 91 | 410 | 234,941 |
| 8da182d | Seeds 6 and 7: `--overlap --snapshots --duration 5m` | 60 | 381 | 228,541 |
| 8da182d | `--seed 8 --overlap --snapshots --rotate --shards 6 --fault-time 1s --id-retention 10m --duration 5m` | 62 | 358 | 175,434 |
| b03bc63 (not kept) | `--seed 9 --overlap --rotate --storage-nodes 7 --shards 40 --fault-time 1500ms --duration 8m` | 57 | 349 | 367,982 |
| 391bf66 | `--seed 10 --overlap --snapshots --rotate --fault-time 2s --duration 7m` | 56 | 330 | 239,976 |
| 391bf66 | `--seed 11 --overlap --snapshots --storage-nodes 9 --shards 9 --fault-time 5s --duration 7m` | 33 | 218 | 272,046 |
| 03d3f1d | `--seed 12 --overlap --snapshots --rotate --duration 5m` | 33 | 218 | 221,079 |
| 03d3f1d | `--seed 13 --overlap --snapshots --shards 30 --fault-time 1s --duration 5m` | 44 | 281 | 253,336 |
| 391bf66 | `--seed 31 --snapshots --duration 4m`: 3 nodes, 15 shards, single faults | | 55 | 166,268 |
| 8da182d | `--seed 21 --store postgres://... --snapshots --duration 100s`: 3 agent nodes, PostgreSQL 15 | | 25 | 25,135 |
| 8da182d | `--seed 22 --store etcd://... --snapshots --duration 100s`: 3 agent nodes, etcd 3.7.4 | | 23 | 8,659 |

A one-time script also confirmed these promises with the commands alone:

- Three removed nodes of one initial group, restarted empty while the other members were paused, reported no key as absent.
- The runbook's procedures for a lost majority, and for a restart beside a lost node, restore the service.
- `restore` refuses a cluster with items. `verify-backup` detects a changed, a swapped and a missing file. `import` of a file with an invalid line writes nothing.

### On separate machines

Commit b03bc63 (not kept) ran on 12 two-core VMs in 3 zones, 4 spares, a coordinator with TLS and a load VM, with 60 shards, an ID retention of 20 s and a dead node timeout of 12 s.
A power loss drops unsynced writes and closes no connection.

```sh
go run ./internal/verify/audit --config cluster.yaml --coordinator-url https://api1:7400 --shards 60 --id-retention 20s \
  --snapshots --bulk-percent 1 --clients 96 --duration 330s
```

| Time (s) | Faults and operations |
|---|---|
| 0-30 | One node loses power. Three nodes are added, and a zone loses power 2 s into their moves. |
| 30-80 | A node is drained while its peer is paused. A zone is cut off for 18 s, and meanwhile a node of another zone loses power. Steps `begin` and `switch` of all three rotations. |
| 88-130 | A node is drained while its peer is paused and then destroyed. A one-way partition. |
| 130-170 | A node is replaced, and all storage nodes lose power 2 s into that. Step `finish` for the certificates and the API token. A node returns with its disk from before all moves. The coordinator loses power. |
| 184-225 | Two nodes, one of them dead, are removed while a disk is emptied and a zone loses, duplicates and reorders packets. A node is down for longer than the dead node timeout, and returns. |
| 236-270 | All storage nodes lose power twice, 6 s apart. A zone is paused. A removed node restarts empty. |

The history has **516,664 calls, 147,832 transactions, 9 exports and 3 restored backups, and no violation**. Every interval of 5 s had commits. The cluster ended
balanced on 13 nodes, with no metadata left and no error in the logs of the 17 remaining VMs. The destroyed node was a staying replica of running moves, which
were changed as soon as it was marked dead: the first finding would have stalled this run.

About a third of the commit calls ended unknown, and nearly as many without faults. The audit abandons 8% at once, and half of its clients allow only 200 ms for calls on a few contended keys.

## Third audit

This is again a model's work, independent of the code and of the earlier audits.

### The cycles of the stalled runs

The second audit changed its checker after it had examined one of three reported cycles. To review that, the nodes were built with the planner from
before c6d91ec, and run with `--overlap --storage-nodes 6 --shards 12 --bulk-percent 0 --fault-time 1500ms` and 10 or 16 clients. All 14 runs stalled.

| Runs | Old checker | Evidence |
|---|---|---|
| 6 that ended without final reads, with 566,777 calls | One `cycle` each, of a transaction and a state | A separate script listed the committed conditional writes that no read contains: 1,417. Each was conditional on the last observed state of its set, no two on the same state, and no read that began after its commit was shown misses it. Each reported cycle is one of them. |
| 8 that read every set after the stall, with 976,359 calls | No violation | 2,331 conditional writes were seen first by the final reads, and none was missing from them. |

**The cycles are false alarms.** The old checker put an unread conditional write before the end of the state that it read, as a reader, and after it, as a writer.

**The second audit's correction was too wide.** It dropped the order between such a write and the other unread writers of its set. The checker now puts
it before them, as it does in every other state. Anomalies were planted one at a time in five of the six histories:

| Planted anomaly | Second audit's checker | Present checker |
|---|---|---|
| A fractured read | 20 of 20 | 20 of 20 |
| A session reads backward | 20 of 20 | 20 of 20 |
| A condition holds on an older state | 20 of 20 | 20 of 20 |
| A lost update that nobody reads | **0 of 20** | 20 of 20 |

No earlier pass depended on this: a run passes only after its final reads, and a committed write that those miss is a `stale-read`.

The sixth history also gave one `uncommitted-predecessor`, with all three checkers. The predecessor's only call had timed out, nobody asked for its outcome, and
no read of its two sets began after that call had ended. The history thus shows neither a commit nor an abort. The run's data was deleted before this was noticed, so the outcome
stays unknown. In the eight other runs, all 4,718 such predecessors had committed, and for two of them only the final reads showed it. A run that stalls now still attempts its final reads.

### The uncommitted predecessor

**That alarm was false too.** To reproduce it, 561a021 was built with the same old planner and run with the same flags, `--duration 4m` and seeds 1 to 9. Each run
was checked twice: as it stood when it stalled, and after its final reads. Eight runs stalled, with 657,095 calls and 6,886 transactions that required a predecessor.

| Seed | Without final reads | What had happened | With final reads |
|---|---|---|---|
| 3 | `uncommitted-predecessor`, twice | As in the lost history: the predecessor's one call timed out, and nobody read its sets again. Its ID had expired by the final Settle. | Both predecessors are in all of their sets. |
| 2 | `lost-commit` | Two bodies had one ID. One timed out, and the other got `already_exists`. Nobody read the set of the first. | The first body is in its set. |
| 1, 4, 5, 7, 8, 9 | No violation | | No violation |

The checker treated "no call shows a commit" as "not committed", which holds only after the final reads. The original history cannot be rechecked, but it had the form of seed 3.

A history with final reads is checked exactly as before. Without them, the successor's commit, or the reply about the ID, now counts as evidence of the commit, and every read is
checked against it. An abort, a refusal, a later read without the write, and a read of the successor alone are still reported
(`TestRequiredPredecessorWithAnUnknownOutcome`, `TestCommitOfAnIDWithTwoBodies`). If two bodies both timed out, such a history cannot tell which one committed, and neither is checked; the run is
incomplete in any case. The eight histories have no violation with the new checker, with or without their final reads.

Dropping the old rule for complete histories too would have been looser: a final read of the predecessor's set can begin before the first call that shows the successor has ended.

### The closing of a cluster during a restore

The simulation does not cover S8, so the audit now does. Two mutations were built into the nodes, for one run each with 14 s of traffic. Both were reported: an agent
that serves although its shard is closed, and one that drops the mark when it copies the shard record.

### Runs after the fixes

All passed. They ran two to five at a time on 12 cores of a shared VM, with `--snapshots --rotate`. Those with `--overlap` had `--clients 10` and, unless stated, `--storage-nodes 6 --shards 12`.
From 0644bb4 on, each run also crashed and resumed three restores.

| Commit | Flags | Rounds | Steps | Calls |
|---|---|---|---|---|
| 89ff122 | Seeds 41 to 43: `--overlap --bulk-percent 1 --duration 4m` | 78 | 495 | 385,870 |
| 0644bb4 | Seeds 61 to 63: `--overlap --bulk-percent 1 --duration 5m` | 88 | 569 | 290,017 |
| 0644bb4 | `--seed 64 --overlap --storage-nodes 7 --shards 40 --bulk-percent 0 --fault-time 1500ms --duration 5m` | 28 | 184 | 109,590 |
| 0644bb4 | `--seed 65 --clients 24 --bulk-percent 2 --duration 4m`: 3 nodes, single faults | | 54 | 126,706 |
| 39556f7 | Seeds 71 and 72: `--overlap --bulk-percent 1 --duration 5m` | 58 | 367 | 327,342 |
| 39556f7 | `--seed 73 --clients 24 --bulk-percent 2 --duration 4m`: 3 nodes, single faults | | 57 | 201,061 |
| 871094a | Seeds 81 and 82: `--overlap --bulk-percent 3 --duration 3m` | 34 | 217 | 167,090 |

Commit 39556f7 also repeated the run [on separate machines](#on-separate-machines), with the same machines, command and schedule of faults. Its history has
**537,036 calls, 149,259 transactions, 9 exports and 3 restored backups, and no violation**. Every interval of 5 s had commits. The cluster ended balanced on 13 nodes,
with no metadata left and no error in the nodes' logs on the 17 remaining VMs. That commit still had the default rebuild rate of 64 MiB/s.

No run had more than 60 shards, so none reached the code for larger clusters: the status keys of a busy list from 160 shards, and the longer timeouts from 800.
The runs on PostgreSQL and etcd were not repeated.

## Fourth audit: large clusters, overload and the bootstrap

This is again a model's work, independent of the code and of the earlier audits. **No run showed a wrong answer or a lost write.** [One failed](#refusals-during-a-rotation), because the audit had skipped a step of a rotation.

### Promises that are new since 39556f7

The [earlier promises](#promises-and-their-checks) are unchanged. Most new mechanisms only promise to keep them, so the question is whether the audited traffic reaches
each one. A build with counters, made with `go build -overlay`, answers that.

| Promise | Check |
|---|---|
| Nodes without their data never form an empty cluster; one record of the bootstrap suffices | New fault `unmount-all`: all nodes run without their directories, and then with them. Any answer in between is a `wrong-total`, a `stale-read` or a lost write. |
| A new cluster waits for all nodes; one erased group stays down while the others serve; read-only credentials need `node bootstrap`; that command has no effect on a later loss | A one-time script with six nodes confirmed each. |
| Relays change no result, also when one fails, is replaced or cannot reach the destination | All checks, on 72 nodes and 800 shards |
| A lazy follower, a limited catch-up and rounds cost only time | The same, with power losses |
| A call that admission refuses has written nothing | `refused-and-committed`, with 1,500 clients |
| Batches of conditions and writes on one field stay serializable (C3) | `write-skew`, `wrong-total` |
| A ReadAt may use an earlier check (O7); a read is valid above the clock (R3) | `cycle`, `partial-removal`, `wrong-total`, `stale-read` |
| A closure that is refused because its turn would come too late has written nothing (from 9925b23) | `refused-and-committed`. The large cluster refused 29,032 turns. |
| Wide transactions are serializable among blind writes | New family of 300 sets, all of which a conditional transaction reads: `cycle` |
| Large entries, handled beside the Raft loop and sent in fragments, are durable | `wrong-register`, `stale-read` |

Not checked: every promise of time or memory, such as the admission's thresholds, the rates of catch-up and rebuilds and the memory budget; entries of tens of MiB; a failed disk write; more than 79 nodes.

| Planted defect, one run of up to 2 minutes | Reported as |
|---|---|
| `unmount-all` also deletes `bootstrapped`, the [documented limit](../docs/recovery.md#bootstrap) | `wrong-total` |
| A wide commit sends only 256 of its 300 conditions | `cycle` |
| R3.leadWait | `cycle`, `partial-removal`, `wrong-total`. A first run with only 6,452 calls missed it. |
| O7.read | **Not detected** in two runs with 133,596 calls, under pauses and partitions. In the simulation, `TestRaceAdoptedCheckDoesNotServeRead` covers it. |

### Two clusters on separate machines

Twelve VMs in three zones held two clusters, so each fault hit both: a *small* one with one node per VM, and a *large* one with 72 nodes, 2 to 8 per VM, and 800 shards.
Each had its own coordinator process and load VM. Both had `--snapshots --bulk-percent 1`, an ID retention of 20 s and a dead node timeout of 12 s.

| Schedule | Clients | Faults | Builds |
|---|---|---|---|
| Membership, 345 s | 96 | All nodes run for 11 s without their directories, and only one VM keeps `bootstrapped`. Then the [earlier schedule](#on-separate-machines), with 4 spare VMs. The large cluster gains 7 nodes and loses 4, with `--max-moves 96`. | Small, 60 shards: unchanged. Large: counters, the thresholds of `internal/verify/largecluster` except those for the node count and the cells, clients that use relays for 17 of every 20 s, and `LargeValueBytes` of 128 KiB. |
| Overload, 125 s | 1,500 | Power loss of one VM, of all storage VMs and of the coordinators; a drain and its reversal; a pause; a zone cut off; a zone with delay and loss; two VMs that cannot reach the clients; emptied disks. | Counters, and **no changed threshold**. The small cluster had 12 shards, so that reads were wide. |

| Commit | Schedule | Cluster | Calls | Transactions | Exports, restored backups |
|---|---|---|---|---|---|
| ad3de76 | Membership | Small | 479,468 | 137,543 | 19, 3 |
| ad3de76 | Membership | Large | 299,652 | 94,249 | 11, 3 |
| 99d4c15 | Overload | Small | 1,204,784 | 346,580 | 3, 3 |
| 99d4c15 | Overload | Large | 1,148,611 | 352,707 | 2, 1 |
| 9925b23 | Membership, with 256 clients for 335 s | Small | 993,811 | 275,648 | 14, 3 |
| 9925b23 | The same | Large | 716,909 | 219,679 | 9, 3 |

None has a violation. Every cluster ended balanced, with no metadata left and no error in its logs. Every interval of 5 s had commits, except while the directories were missing and, on 9925b23, while all storage VMs were down.
The counters omit a destroyed VM, and the last 3 s of each killed process.

| Event | Large, ad3de76 | Large, overload | Small, overload | Large, 9925b23 |
|---|---|---|---|---|
| Replies that clients received through relays | 1,277,093 | 3,388,049 | 0 | 3,003,224 |
| Replies that agents received through relays | 227,436 | 463,536 | 0 | 484,695 |
| Relays replaced; requests that a relay returned | 2,387; 509 | 1,416; 331 | 0 | 3,195; 838 |
| Delayed Raft frames | 2,089,590 | 47,064 | 186,699 | 2,992,996 |
| Refusals at the limit of one node | 1,989 | 56,219 | 86,034 | 2,007 |
| Waiters overtaken by a batch (C3) | 17,505 | 39,206 | 29,974 | 45,259 |
| ReadAts with an earlier check (O7) | 51,568 | 173,212 | 135,715 | 143,797 |
| Writes that waited for a read's lead (R3) | 5,635 | 6,829 | 2,988 | 10,612 |
| Wide reservations | 0 | 0 | 9,448 | 0 |
| Large entries | 243 | 3 | 0 | 450 |

Observations that break no promise:

- Under overload almost no wide transaction committed within its timeout of 0.2 or 3 s: 10 and 8 were acknowledged, against 851 and 234 with 96 clients.
- In the large cluster, one `node activate` timed out after 10 s with "no node runs the placement controller", while a zone was cut off and a VM of another lost power. Its repetition succeeded.

Wrong guess: that the audit's traffic is too light for a client to start its relays. That holds for 96 clients, hence the forced build, but with 1,500 both the library and the coordinator started them.

### On one machine, again

Five runs at a time shared 18 cores with other load, for 3 minutes, or 5 on 9925b23. All had `--snapshots`. The outside stores had three agent nodes, `--bulk-percent 1`, and the faults that need no data directory.
*Low thresholds* are those of the large cluster above, with relays from one node. All passed but one.

| Commit | Flags | Faults or rounds | Calls |
|---|---|---|---|
| ad3de76 | `--seed 101 --overlap --rotate --storage-nodes 6 --shards 12 --clients 10 --bulk-percent 1` | 12 rounds | 12,604 |
| ad3de76 | The same with seed 105 and low thresholds | 12 rounds | 17,570 |
| ad3de76 | `--seed 102 --rotate --clients 24 --bulk-percent 2` | 34 | 27,285 |
| ad3de76 | `--seed 103 --store postgres://...`, PostgreSQL 18 | 42 | 44,676 |
| ad3de76 | `--seed 104 --store etcd://...`, etcd 3.7 | 41 | 25,548 |
| ab0fdd7 | The same five, with seeds 201 to 205 | 36 rounds, 143 faults | 420,146 |
| 9925b23 | Seed 301: `--overlap`, as above | 33 rounds | 98,849 |
| 9925b23 | Seed 305: `--overlap` with low thresholds | 28 rounds | 69,337 |
| 9925b23 | Seed 302: single faults. **Failed** with 14 `invalid-reply`. | 65 | 140,275 |
| 9925b23 | Seed 303: PostgreSQL | 77 | 274,774 |
| 9925b23 | Seed 304: etcd | 80 | 113,881 |

### Refusals during a rotation

In the failed run, a coordinator refused the API token for 50 ms after a pause of 4 s. Its log shows the cause: `rotate api-token begin` and `switch` both fell into the pause, so it
reloaded the files only after the callers had the new token. The last refusal and the reload have the same millisecond. The history has no other violation.

The audit was wrong. `begin` prints that the operator must wait until every coordinator has logged its reload, and the audit waited 3 s instead. `docs/operations.md` was incomplete too: it promised
that no call fails, without that condition, which it now states. The audit now waits for the log line, for both kinds of token. A refusal is still a violation.

| Nodes of 9925b23, with | Audit before | Audit after |
|---|---|---|
| `--rotate --faults pause-coordinator --fault-time 5s --duration 100s --clients 10 --bulk-percent 0`, seed 1 | 122 violations; those printed are refusals of API and session tokens | None in 23,093 calls |
| The same, seeds 2 and 3 | None in 74,761 calls | None in 75,085 calls |
| The flags of the failed run | 14 violations | None in 233,994 calls and 86 rotation steps |

A coordinator could instead reload its files before it refuses a token. That was not built: it would help only where the files have already arrived, and would let any caller cause disk reads.
