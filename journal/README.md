# Journal

Each entry records one decision or investigation: the problem, the options, the measurements and what failed. Its
figures belong to the commit and machine that it names. [docs/](../docs) describes the present system.

## Design and protocol

| Entry | Subject |
|---|---|
| [prior-work.md](prior-work.md) | Jubilee compared with published designs |
| [agent-design.md](agent-design.md) | The shard agent as a state machine that runs ahead of the store |
| [agent-cost.md](agent-cost.md) | The agent's CPU cost, caches and second read rounds |
| [large-items.md](large-items.md) | Large items as a log of immutable chunks |
| [backup.md](backup.md) | A consistent backup that outlasts failovers; imports that resume exactly once |
| [hot-keys.md](hot-keys.md) | Backlogs, whole-list reads and reservations on a hot key |
| [hot-key-refresh.md](hot-key-refresh.md) | Shared refreshes of undecided versions, and rule O6 |
| [protocol-review.md](protocol-review.md) | The safety arguments of O6, shared refreshes, shared memory and snapshots; why random seeds missed a flaw |
| [status-query-or-resolve.md](status-query-or-resolve.md) | Asking a status key against waiting for Resolve |
| [cpu-per-transaction.md](cpu-per-transaction.md) | Allocation, profile-guided optimization, pauses and loops once the profile is flat |
| [orphans.md](orphans.md) | The cost of abandoned commits |
| [cut-off-shard.md](cut-off-shard.md) | Keys blocked by an unreachable status shard, and rule G9 |

## Client and coordinator

| Entry | Subject |
|---|---|
| [client-concurrency.md](client-concurrency.md) | How blocking callers share the writer state machine |
| [client-closures.md](client-closures.md) | Transaction IDs, contention and reads in closures |
| [client-failure-detection.md](client-failure-detection.md) | When the writer retransmits, retracts and waits |
| [client-coalescing.md](client-coalescing.md) | The client's CPU cost, and shared socket writes |
| [overload.md](overload.md) | Admission by latency, and load shedding in the client |
| [coordinator-admission.md](coordinator-admission.md) | Strict decoding, and the limits on calls and bytes |
| [coordinator-throughput.md](coordinator-throughput.md) | The cost of gRPC and JSON, and the `Execute` stream |
| [typescript-client.md](typescript-client.md) | Unary calls against the stream, and tokens, in the TypeScript client |
| [example-application.md](example-application.md) | Token cookies, the browser test, injected unknown outcomes, and installation |

## Bundled store

| Entry | Subject |
|---|---|
| [raft-log.md](raft-log.md) | One Raft log for all shards of a node |
| [storage-write-path.md](storage-write-path.md) | The baseline's write path |
| [storage-engine.md](storage-engine.md) | Evaluation on the leader, deltas and the write-back table |
| [storage-pacing.md](storage-pacing.md) | Pauses between Raft rounds, and idle ticks |
| [storage-heap.md](storage-heap.md) | Garbage collection and huge pages on a storage node |
| [data-beyond-cache.md](data-beyond-cache.md) | Data ten times the caches: point reads, compaction and value separation |
| [storage-recovery.md](storage-recovery.md) | How a replica with an empty, old or corrupt disk rejoins safely |
| [storage-membership.md](storage-membership.md) | Moving replicas: configurations, ghost groups and dead voters |
| [storage-disk-failures.md](storage-disk-failures.md) | Disk errors with Pebble inside the process |
| [failover-under-load.md](failover-under-load.md) | The loss and return of a storage node under load |

## Outside stores

| Entry | Subject |
|---|---|
| [store-adapters.md](store-adapters.md) | Batching, versions, large values and durability checks on PostgreSQL and etcd |
| [agent-failover.md](agent-failover.md) | Leases that select a shard's agent node, and refusal of the wrong store |
| [agent-process.md](agent-process.md) | The agent inside the storage process against its own process |

## Network and cluster

| Entry | Subject |
|---|---|
| [small-machines.md](small-machines.md) | Packets, syncs and wake-ups on two-core machines |
| [hot-nodes.md](hot-nodes.md) | Moving leaders and status keys away from hot and slow nodes |
| [transport.md](transport.md) | Which goroutine writes to a socket |
| [routing.md](routing.md) | How a request finds a new leader |
| [gossip-and-cluster-time.md](gossip-and-cluster-time.md) | The distribution of settledTs, and a wall time that tolerates wrong clocks |
| [placement.md](placement.md) | The initial placement: shard replicas in groups of nodes |
| [membership.md](membership.md) | The placement table, its controller and the planner |
| [credentials.md](credentials.md) | The identity and validity of certificates |
| [monitoring.md](monitoring.md) | Metrics at scrape time, the cost of spans, and what the runbook's drills showed |
| [local-cluster.md](local-cluster.md) | Ports and child processes of a cluster on one machine |

## Verification

| Entry | Subject |
|---|---|
| [simulation.md](simulation.md) | What makes random seeds find bugs; mutation checks |
| [checker.md](checker.md) | The history checker's algorithm and cost |
| [storage-fault-tests.md](storage-fault-tests.md) | The store's fault suite and simulated disk |
| [audit.md](audit.md) | The black-box audit and its runs |
| [slow-replicas.md](slow-replicas.md) | Latency with a slow disk or follower; round trips of a read and a commit |
| [fault-tests-on-machines.md](fault-tests-on-machines.md) | Faults on a cluster of separate machines |
| [bounded-metadata.md](bounded-metadata.md) | Memory, disk and metadata over 30 minutes with a cut-off shard |
| [review.md](review.md) | A review of the changed tests and of the code outside the simulator |
| [new-user.md](new-user.md) | Following the manual from a fresh clone: unsafe defaults, tests on two cores, and the fixtures |

## Bugs

| Entry | Subject |
|---|---|
| [bugs-protocol.md](bugs-protocol.md) | The agent and the writer, found by the simulation |
| [bugs-storage-faults.md](bugs-storage-faults.md) | The bundled store and its tests |
| [bugs-network.md](bugs-network.md) | The transport, the router and the node |
| [bugs-interfaces.md](bugs-interfaces.md) | Configuration, the API and the command line |
| [bugs-machines.md](bugs-machines.md) | Those found on separate machines |

## Measurement

| Entry | Subject |
|---|---|
| [distributed-benchmark.md](distributed-benchmark.md) | Load and checks on many machines: the shuffle, clocks, and processes that lose power |
| [benchmark-method.md](benchmark-method.md) | How `jubilee bench` generates load, measures and injects faults |
| [scaling.md](scaling.md) | Every run on 12, 50 and 400 separate machines, and the bottlenecks at 400 |
| [baseline.md](baseline.md) | The tag `baseline`: the first whole system, before speed work |
| [roofline.md](roofline.md) | The least cost of `boards`, calculated from unit costs |
| [width.md](width.md) | Every workload, interface and transaction shape |
| [classic-design.md](classic-design.md) | The classic design on the same store |
| [peers.md](peers.md) | The setup and tuning of PostgreSQL and etcd |
| [measurements.md](measurements.md) | The final measurements and their runs |
