# The lock hand-over

## Problem

Read-modify-writes of one key commit one at a time, so the time from one grant of its lock to the next is the key's capacity. `hot-update` was to reach 75% of PostgreSQL with a row
lock and quorum commit. After the event loop it had 357 and 388/s against 721 and 653/s, on an 8-core VM.

## Results

These are three runs on an otherwise idle 32-core AMD EPYC VM. The workloads ran for 3 s, and those with `--rates` for 5 s from the onset, with
`go run ./internal/verify/contention --binary ./jubilee WORKLOAD`. The first run had the most interference from the host.

| Workload | Target | Results | |
|---|---|---|---|
| `hot-update` | 75% of PostgreSQL | 326, 373, 432/s against 702, 762, 760/s: 47, 49, 57% | **Missed**; the roofline is 57% |
| `hot-counter` | | 540, 504, 519/s | |
| `paired-updates`, p99 | Twice `single-update` | 20.0, 9.8, 9.5 ms against 8.9, 5.0, 4.7: 2.25, 1.96, 2.02 times | At the limit |
| `paired-submissions`, p90 | Twice `single-submission` | 10.4, 4.8, 5.3 ms against 7.9, 3.2, 3.1 | Met |
| `transfers --workers 8` | | 512, 628, 598/s | |
| `transfers --rates 300` | Waits within 250 ms | At most 56 ms, no refusal | Met |
| `--rates 1000` | And 80% of the goodput | 432, 625, 636/s; at most 219 ms | Met against 8 workers; the first run has 76% of its best |
| `--rates 3000` | | 565, 629, 667/s; at most 210 ms | Met |
| `--rates 30000` | | 527, 579, 572/s; p99 116 to 158 ms, at most 274 ms | The slowest commits **miss** by 9 to 24 ms |
| `slow-closure` | Three runs | Two | Met |
| `lists` | 600/s | 849, 1,003, 1,019/s | Met |
| `quota` | 5,000/s | 10,284, 12,594, 11,473/s | Met |
| `boards` with 1,000 keys, 32 callers | e4c8eb3: 209, 204, 175/s | 257, 375, 448/s | Met |
| The same, 8 callers | e4c8eb3: 265, 232, 387/s | 287, 278, 328/s | Within its range |

The first row is `go -C benchmarks run ./compare --workloads hot-update --rate 50 --duration 1s --closed-loop-duration 3s --concurrencies 16,16 --keys 20000`. The last two alternated, and are
`jubilee bench --workload boards --keys-per-transaction 1000 --value-bytes 10 --keys 20000 --storage-nodes 3 --rate 1 --warmup 0s --duration 4s --closed-loop 8,32`.
Every overload drained within 43 ms. Just above the capacity, at 700/s on an 8-core VM, the longest wait was 348 ms.

### Contended updates in `boards`

A test build of `jubilee bench --workload boards --keys 20000 --storage-nodes 3 --rate 5000 --duration 23s` classed an update as contended if it ran twice or took a lock. That was 5 to 9% of 5,000,
so a p99 rests on about three calls. The cells are their latency as a multiple of the others', in alternating runs on an 8-core VM.

| | p50 | p99 | p99 with `--abandon-rate 0` |
|---|---|---|---|
| The first run reads past a blind write, and then fails | 2.0, 2.0, 1.9 | 3.1, 2.3, 2.6 | 2.25, 1.87, 2.11 |
| It waits for that write (Q5; chosen) | 1.6, 1.6, 1.7 | 1.9, 3.0, 2.0 | 2.00, 1.97, 2.03 |

The target of 2 is thus only just reached, and not with orphans, whose waiters need the timeout of Q7. A write that arrives between the read and the Prepare still costs a second run, which is twice the rounds.

### Separate machines

Three storage nodes and one client had two cores each, and a commit took about 10 ms through their tunnels. Cells are commits/s in runs of 3 s, alternating. *Before* is the parent of 653cd4a.

| Workload | Before | Delegation and Q5 | And Resolves from the status agent |
|---|---|---|---|
| `hot-counter` | 78, 83, 104 | 109, 123, 122 | 110, 142, 141 |
| `hot-update` | 82, 99, 97 | 108, 112, 116 | 102, 126, 112 |
| `transfers --workers 32` | 112, 138, 115 | 113, 162, 140 | 128, 179, 152 |
| `roster` | 52, 62, 58 | 51, 64, 72 | 54, 71, 70 |
| `orders` | 60, 63, 78 | 53, 65, 76 | 51, 69, 72 |
| `transfers --rates 15000` | 68; p99 3.0 s | 175; p99 377 ms | |
| `updates-among-writes`, of 50/s | 15; p50 1.1 s | 22; p50 208 ms | |
| `read-mostly`, of 2,000/s | 1,889; p50 219 ms | 1,759; p50 260 ms | |
| `optimistic-updates` | 16 | 12 | |
| `audits` | 3 | 3 | |
| `computing-updates` | 14 | 12 | |

The last step sends no message in the first two workloads, so their last two columns show the noise: up to 16%, which is as large as that step's gain elsewhere.

I had not tuned to `roster`, `orders`, `audits`, `computing-updates` and `optimistic-updates`. None failed a call, and no closure ran more than six times. `roster` has half the rate of one key, because a hand-over across shards
also needs a validation (V2) and a Resolve: 14 messages against 6. The Resolve from the status agent removes one. The worst is `optimistic-updates`, with 42 to 49 tries per commit while closures keep the key two thirds busy.
That is not fixed. A plain read takes no lock, and `ReserveFor` exists for that case.

## Roofline

A closure may see only committed data, and one CAS on the status key is the commit point. The writes must be durable before that CAS. So a hand-over has two replicated writes in series.

| Design | One-way messages | Syncs in series |
|---|---|---|
| PostgreSQL | 4: rows, update, log to a standby, acknowledgment | 2: the primary's, then a standby's |
| Before | 8: grant, Prepare, 2 for Raft, reply, Commit, 2 for Raft | 2 |
| Delegated (C11), several nodes | 7: a vote replaces the reply and Commit | 2 |
| Delegated, one node | 6, which is the least for two replicated writes | 2 |

The status key is on the hot key's shard, so the lock already passed at the commit point, and the next read already needed no quorum round (O7).
Where messages dominate, the limit is therefore 4/7 = 57% of PostgreSQL for `hot-update`, whose other two keys are on other nodes, and 67% for one key. It approaches 100% only where syncs dominate.

Messages do dominate here. With the data in `/dev/shm`, a hand-over took 1.47 ms and PostgreSQL's 0.83 ms; on the disk, 2.15 and 1.4 ms. A trace of the system calls shows a typical one, in µs:

| Grant to Prepares | To the first Raft entry | Round 1, to the last reply | To Commit | To its Raft entry | Round 2, to the grant |
|---|---|---|---|---|---|
| 180 | 180 | 1,160 | 100 | 115 | 630 |

A profile of all cores has no peak. `sendto` with the wake-up of its receiver takes 22% of the nodes' time, Raft 20%, the scheduler 11%, and the agents 8%.

## Options

The VM's speed varied by 30% between runs, more than any of these effects. So a test build switched between the variants every 100 ms, in all processes of one cluster, and counted the commits of each.

| Variant | Effect on commits/s | Verdict |
|---|---|---|
| Delegation, `hot-update` | +8%, +9%, +2% on six nodes; +5% on three | Chosen |
| Delegation, one key | +12%; +15% in the latency model | |
| Delegation, transfers with 8 workers | 0%. Few of their locks have a waiter at the grant. | |
| A leader delays its own sync by 150 to 200 µs, to share it with the entries of other leaders | -2%, 0%; with delegation +2%, -3%, +5% | Rejected: 229e4c4 |
| The same by 2 ms, so that the two followers form the quorum | -3%, +10%; with delegation +5%, -12%, +2% | Rejected |
| Messages to the second follower wait, as on a busy node | -7%, +6%; with delegation -1%, -15%, -1% | Rejected |
| The sync stays on the loop's thread | -6%, +2% | Rejected |
| The loop polls for 0.3 to 0.5 ms before it sleeps | -4%, -8% on six nodes; +22% on three without a disk | Rejected: it takes a core per process |

My first guess was the sync. In the trace, round 1 took two syncs per node, because each leader had begun its own when the entry of another arrived. The delay removes that, but then the
leader's sync is no longer the first to end, and all replicas of this test share one disk.

These designs would pass the roofline, and were not built:

| Design | Obstacle |
|---|---|
| Grant the lock when the holder has prepared, or run the waiting closures of one client as a group | They would see uncommitted data. |
| Treat an attempt as committed once all its Prepares are durable (parallel commits) | The commit point would no longer be one CAS. |
| Put the writes in the status record, and prepare only in memory | After a takeover, a key's shard could not find a committed write without asking every status shard. |
| Store the version and COMMITTED in one batch | The store contract has no atomic batch. It would also serve only one shard. |

## Safety of delegation

The claim is that delegation adds no behavior: each commit by votes is one that the writer could have caused with a Commit.

1. A vote has the minCommitTs and maxCommitTs of a successful reply, and leaves at the same moment. So O2, O3, C2 and R3 hold for it. It also covers the session token, which the writer reads after it has settled the session's unknown commits (T2).
2. A ballot is for one attempt, and takes one vote per shard. An attempt has one plan, so `shard_count` distinct shards are all its shards. Any copy of a Prepare, at any owner, gives a reply that the writer could have received first.
3. The writer validates (V4) only if some reply has an originTs above the watermark that it sent as `known_ts`. Such a reply does not vote. So a full ballot is a first round after which the writer would have sent Commit at once.
   The repeated Prepares of a validation are not delegated. If they run after a commit by votes, they are late duplicates (G2), and can only raise an originTs.
4. The status agent runs its ordinary Commit request, with C5, C6 and the barriers of V6. That commits only a PENDING record of this attempt, so a ballot before Begin, after an abort or after collection does nothing.
   Ballots are only in memory. A lost one leaves the work to the writer's Commit.
5. A failed reply does not show that its shard will never vote, since another copy of the Prepare may succeed. So C8 does not apply from the first Prepare on. `Commit.mayCommit` is then true, as after a Commit.
   The writer retracts only after the status shard has answered "aborted". It reports a cancellation or "expired" as an unknown outcome.
6. A COMMITTED outcome in round 1 is this attempt's own. The commit of another attempt of the ID is reported as this one's abort, with its timestamp.
7. The status agent sends a Resolve only from a COMMITTED record of the ballot's attempt. That is what a status query would answer, and needs no ownership check (O3).

The hint `suggests_delegation` affects only progress. The simulator's profile `delegation` sets it on every grant, also for expired IDs. 12,000 of its seeds passed with the invariants on, and 8,000 of all profiles.
All nine mutations of C11 are detected; those of the token and of V4 need scripted tests. In its first form the profile also set the hint for IDs from the future, which no agent does. Seed 4728 then found
that the abort leaves a status record until the ID's time.

**Cost.** The period in which a lost status shard or a cancellation gives an unknown outcome grows from one round to two, for the one lock holder of a contended key. A conflict costs that holder an abort CAS.
Each delegated attempt sends up to seven more messages.
