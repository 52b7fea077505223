# Fifth audit: the changes since release e4c8eb3

This continues [audit.md](audit.md), which has the method. It is the work of two models, which wrote the checks and [reviewed the safety arguments](safety-reviews.md). The second made the runs on 4717c7e.
Their only parts in the product are the fixes of findings: the first proposed one, and the second wrote two.

## Promises and their checks

The list is from the requirements, the README and the manual. The tables of the earlier audits still apply, and their checks ran in every run.

| Promise | Check (violation name) |
|---|---|
| P1 durability and recency | `stale-read`, and the final read of every set, also after a power loss |
| P2 atomicity | `cycle`, `partial-removal`, `wrong-total`, `aborted-and-committed` |
| P3 causality | `cycle`, `contractor-leak`, `uncommitted-predecessor` |
| P4 at most once | `wrong-count`, `two-versions`, `two-bodies` |
| P5 final outcomes, and no wrong result | `aborted-and-committed`, `undecided-again`, `early-expiry`, `invalid-reply` |
| P6 serializability, now with lock queues | `cycle`, `write-skew`, `wrong-total` |
| P7 for reads, each run of a closure, chains, exports and backups | [`real-time-order`](checking-real-time-order.md) |
| P7 for the conditions of a read or a commit | `contractor-leak` |
| Wall clocks affect no guarantee | A storage machine a year ahead, and a load machine an hour behind |
| Only the detail `Rejection` states an outcome, and one that is not final has executed nothing | `aborted-and-committed`, `refused-and-committed` |
| A bounded addition keeps its counter within the bounds | `exceeded-bound`, `wrong-total` |
| A shard stays down after two replicas have lost their data | Fault `unmount-majority`: `stale-read` |
| Two replicas restart without a third that has been down for 10 s | Fault `long-outage`: every shard must serve. A disk copy from that time returns later. |
| A demoted replica returns safely | Fault `long-pause` |
| `node accept-loss` loses nothing if a complete voter remains | `--overlap` runs it for a dead node, and the history must have every write |
| A delegated commit (C11) is applied once, or not at all | Final counters and sums of `internal/verify/contention`; the history of `bench --workload hot-update`. The audit's own traffic delegated no commit. |
| The coordinator's own HTTP loops give each call its reply | `invalid-reply`, and all checks above, over HTTP/JSON and gRPC |
| Metadata stays bounded, now without a scan at each takeover | No tentative version, tombstone or status record at the end |
| The new table files and manifests survive power loss and corruption | Faults `corrupt` and `kill-all`, and the runs on machines |

Not checked: every promise of time, rate or memory, including F2 and the latency in F3; pages in read-write closures; that a bound reported as exceeded was; copied clusters;
retries after a restore; purges; upgrades of stored data; the TypeScript client and the example; PostgreSQL; relays; write delays (V5) outside the simulation; direct I/O; full disks; frozen monotonic clocks; more than 8 storage nodes on separate machines.

## Findings

No run showed a wrong answer or a lost write.

| Finding | Cause | Status |
|---|---|---|
| **Two storage nodes panicked** within 90 s of the first run of the event loop. | The encoder of large replies started its goroutine before it set a field of the reply, so the size changed during encoding. A build with `-race` confirmed that. | Fixed in 0395c8c. The same flags then showed no race. |
| **Three shards stayed down with two healthy replicas** (82e524d). | A replica was cut off for 5 s, and a move began to take it away. A leaving voter was demoted after only 2 s. Another voter had just died, and the new configuration needed that one. | Fixed in 3c83abd: `TestShortOutageAndCrashLeaveAQuorum` |
| **`status` reported two running nodes as down, and advised `accept-loss` for them** (4717c7e, with `--timeout 2s`). | It asked the nodes of `cluster.yaml` first. One was destroyed and used the whole timeout, which left none for the added nodes. | Fixed in d483b0f: `TestSilentInitialNodeDoesNotHideAnAddedNode` fails without it. |
| An HTTP/2 request could end at a malformed trailer. | Found [by reading](safety-reviews.md#the-changes-after-787c031). | Fixed in 4717c7e |

The audit itself changed once after a failure. In a round with a dead node, it now runs `node accept-loss` if another fault has lasted 6 s, as the guarantees require.
The second finding's round had such a fault on a third node, so the audit would now pass it. A test of the store covers that case instead.

## On one machine

The machine had a load average of up to 52 on 32 cores, or 140 for the last run. The runs had 10 or 12 clients, and `--bulk-percent` of 1 to 6. Those with `--overlap` had 6 storage nodes and 12 shards.

| Commit | Flags | Calls | Result |
|---|---|---|---|
| 1ac358c | `--seed 401 --overlap --snapshots --rotate --duration 3m` | 141,049 | Passed |
| 1ac358c | `--seed 402 --snapshots --fault-time 1500ms --duration 3m` | 128,508 | Passed |
| bc20897 | `--seed 403 --overlap --snapshots --duration 2m` | 76,687 | Passed |
| bc20897 | `--seed 404 --fault-time 1s --duration 2m`, with disk faults and `kill-all` | 115,619 | Passed |
| 5ad8e48 | Seeds 405 and 406, `--duration 150s`: long outages and missing disks, on 3 and 4 nodes | 218,963 | Passed |
| 9e546c0 | `--seed 407 --overlap --snapshots --rotate --fault-time 5s --duration 6m` | 292,868 | Passed |
| 9e546c0 | `--seed 408 --snapshots --fault-time 1500ms --duration 6m` | 264,142 | Passed |
| The event loop, just before ace4921 | Seeds 413 and 414, as 407 and 408, for 150 s | 97,492 in the second | **First finding**; passed |
| a1351ab | `--seed 415 --snapshots --shards 6 --fault-time 1s`, with `-race` | | **First finding** |
| 82e524d | The same | 30,753 | Passed |
| 82e524d | Seeds 413 and 414, for 3 minutes | 56,656; 103,213 | **Second finding**; passed |
| a42122b | `--seed 413 --overlap --fault-time 5s --duration 4m`, with two accepted losses | 166,529 | Passed, without the fix |
| e0014c0 | `--seed 416 --store etcd://... --snapshots --duration 75s` | 38,172 | Passed |
| 4717c7e | `--seed 507 --overlap --snapshots --rotate --fault-time 5s --duration 3m` | 69,196 | Passed |

`jubilee bench --faults all` ran on 4717c7e, at a load average of up to 140. Its checker includes P7, and half of the contractor cases use no token. It found no violation.

| Flags | Faults | Checked transactions | Failed |
|---|---|---|---|
| `--workload boards --seed 503 --keys 60000 --rate 1000 --duration 4m` | 112 | 233,483 | 4.9% |
| `--workload contractor --seed 504 --keys 1000 --keys-per-transaction 1 --rate 100 --duration 4m` | 122 | 25,296 | 1.7% |
| The same with `--seed 506 --rate 40 --duration 3m` | 97 | 7,622 | 1.4% |
| `--workload hot-update --seed 505 --keys 2000 --storage-nodes 3 --rate 150 --duration 3m` | 86 | 13,793 | 52%, nearly all refused as overloaded |

The same commit passed [1,000,000 simulation seeds](../docs/internals/simulation.md#results).

## On separate machines

Seven three-core VMs held three clusters at once, each with 30 shards, two coordinators, and six storage nodes in three zones. The seventh VM took the added nodes.
Two four-core VMs ran the loads, one per cluster. Each benchmark had a process on both, so its check spans two clocks.

```sh
go run ./internal/verify/audit --config cluster.yaml --coordinator-url ... --shards 30 --id-retention 20s --snapshots --bulk-percent 1 --clients 48 --duration 240s
jubilee bench --config cluster.yaml --peers ... --workload boards --keys 60000 --rate 1500 --duration 235s
jubilee bench --config cluster.yaml --peers ... --workload contractor --keys 1000 --keys-per-transaction 1 --rate 40 --via grpc --duration 235s
```

| Time (s) | Faults and operations |
|---|---|
| 14-50 | A VM loses power. One storage clock is set a year ahead, and one load clock an hour behind. A graceful restart. A pause of 6 s. |
| 56-94 | Three VMs are cut from the other three. A node is added, and a VM loses power during its moves. A one-way partition. |
| 100-135 | All storage VMs lose power for 5 s. The clock is set back. One VM loses, delays, duplicates and reorders packets. |
| 142-184 | A VM is destroyed, and its node is replaced. A pause. A load VM is cut from a storage VM. |
| 190-214 | A node is drained during a graceful restart, and activated again. The VM of both new nodes loses power. |

| Commit | Audit: calls, exports, restored backups | `boards`: checked, failed | `contractor`: checked, failed | Violations |
|---|---|---|---|---|
| 5f3ab93 | 209,436, 16, 3 | 346,979, 2.1% | 9,474, 5.8% | 0 |
| f2636d0 | 189,099, 14, 3 | 347,871, 2.0% | 9,108, 6.2% | 0 |
| 4717c7e | 209,222, 16, 3 | 355,223, 1.6% | 9,740, 5.6% | 0 |

The first run had the same faults 25 to 40 s later. Every cluster ended balanced on seven nodes, and the logs of the remaining VMs have no error. `boards` served nothing for about 8 s when all VMs lost power.
`contractor` also stalled for the 8 s of the partition into halves, presumably because its few keys had undecided versions with a status key on the other side.

The run on 4717c7e had four cores per storage VM and six per load VM. Its first pause lasted 7 s, and a restart after a power loss began with an empty runtime directory.
A fourth cluster ran `go run ./internal/verify/contention --cluster cluster.yaml --workers 12 --duration 20s --timeout 20s` in four loops, with `hot-update`, `transfers`, `roster` and `lists`.
All 72 runs, of which about 48 were under the faults, ended with correct data and no unknown outcome. The nodes counted 7,608 delegated commits between their last restarts and the end of the faults.

One later commit changes the protocol: bbd341e, by which a retransmitted Prepare keeps originTs. Another model reviewed it, and ran the audit on one machine (`--seed 601 --overlap --snapshots --storage-nodes 6 --duration 60s`, 42,130 calls) and
`bench --workload contractor --faults all`. It also passed 1,000,000 seeds, and [a checked run with faults on 198 nodes](400-nodes-with-event-loop.md#198-nodes-with-the-fix).
The audit on separate machines was not repeated for it, nor for the other commits after 4717c7e. They add `counterEquals` to the API, and change the client's choice of relays and its shedding, the import of compressed files, the loading of `cluster.yaml`, and the status query above.
