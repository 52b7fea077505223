# Journal

Each entry records one decision or investigation: the problem, the options, the measurements and what failed. Its
figures belong to the commit and machine that it names. [docs/](../docs) describes the present system.
A commit that is marked "not kept" is not in this repository's history. A rejected design is now committed and then reverted, so that its hash stays valid.
Entries keep the names of their time: settledTs is now resolvedTs, its exceptions are the unresolved list, and a clock's lead is its lookahead.

## Release 0.5.1

Each bug of this release has an entry `bug-NAME.md`. A review describes the commit that it names; the bugs that it found have their own entries.

| Entry | Subject |
|---|---|
| [admission-by-age.md](admission-by-age.md) | Flow control that refuses the excess of many clients |
| [bounded-reads.md](bounded-reads.md) | A bound on the runs of closures and of reads that follow references |
| [busy-peers.md](busy-peers.md) | Liveness, handshakes, relays and slow nodes under overload |
| [caveats-of-0.5.md](caveats-of-0.5.md) | Which caveats of the manual are bugs |
| [contradictions-of-the-manual.md](contradictions-of-the-manual.md) | The verdict on each pair of statements that disagreed |
| [tests-of-the-manual.md](tests-of-the-manual.md) | The test of each recipe and runbook procedure |
| [cost-of-a-general-slowdown.md](cost-of-a-general-slowdown.md) | Expired work, copies and timeouts when all requests are slow |
| [costs-of-0.5.1.md](costs-of-0.5.1.md) | What the fixes cost the main job |
| [cpu-at-full-size.md](cpu-at-full-size.md) | What stands in the way of a lower CPU cost |
| [overlapping-cycles.md](overlapping-cycles.md) | When cycles overlap, and the latency below the peak |
| [write-period.md](write-period.md) | The write period follows the load; hedged Raft messages |
| [targets-of-0.5.1.md](targets-of-0.5.1.md) | Each target as met, missed or not measured |
| [final-check-of-0.5.1.md](final-check-of-0.5.1.md) | Histories, seeds, releases and reproductions on the final code |
| [history-check-of-0.5.1.md](history-check-of-0.5.1.md) | History check after the last fixes |
| [final-history-check-of-0.5.1.md](final-history-check-of-0.5.1.md) | History check with power losses, feeds, restores and outside stores |
| [release-check-of-0.5.1.md](release-check-of-0.5.1.md) | Release check of 0.5.1: old data, old programs and upgrades under load |
| [review-of-backup-and-operator-fixes.md](review-of-backup-and-operator-fixes.md) | Review of the fixes of backups, PostgreSQL's standby wait and revocations |
| [review-of-capacity-and-histories.md](review-of-capacity-and-histories.md) | Review of large commits on slow nodes, and of sessions across histories |
| [review-of-capacity-reservations.md](review-of-capacity-reservations.md) | Review of the reservations of large commits |
| [review-of-clock-and-token-fixes.md](review-of-clock-and-token-fixes.md) | Review of the extrapolated time, restores after a loss and retired token keys |
| [review-of-closed-shards-and-services.md](review-of-closed-shards-and-services.md) | Review of closed shards, record markers, restarted leaders and idle elections |
| [review-of-copies-and-feed-rounds.md](review-of-copies-and-feed-rounds.md) | Review of the sync records of copied clusters, and of early copies in the rounds of feeds |
| [review-of-edited-tests.md](review-of-edited-tests.md) | Review of each test of 0.5.0 that was edited or deleted |
| [review-of-elections-and-probes.md](review-of-elections-and-probes.md) | Review of the elections between slow survivors, of probes and of large lock waiters |
| [review-of-expiry-takeovers-and-tickets.md](review-of-expiry-takeovers-and-tickets.md) | Review of expired requests, the takeover wait and tickets |
| [review-of-feed-order.md](review-of-feed-order.md) | Review of the feeds' atomic units |
| [review-of-id-expiry-after-a-loss.md](review-of-id-expiry-after-a-loss.md) | Review of the expiry of IDs after an accepted loss |
| [review-of-late-fixes.md](review-of-late-fixes.md) | Review of the refusal of a slow clock, the leases of retries, silent coordinators and late credentials |
| [review-of-liveness-and-admission.md](review-of-liveness-and-admission.md) | Review of liveness, service times and the admission of calls |
| [review-of-feeds-under-flow-control.md](review-of-feeds-under-flow-control.md) | Review of feeds, watches and backups under the new flow control |
| [review-of-recovery-fixes.md](review-of-recovery-fixes.md) | Review of durable sync records, disk claims and the chunk log |
| [review-of-regression-fixes.md](review-of-regression-fixes.md) | Review of the fixes for what those reviews found |
| [review-of-tokens-and-retention.md](review-of-tokens-and-retention.md) | Review of tokens with unknown commits, full stores and the service time |
| [review-of-watch-and-session-fixes.md](review-of-watch-and-session-fixes.md) | Review of the fixes of watches, sessions and closures |
| [review-of-watch-queues-and-large-backups.md](review-of-watch-queues-and-large-backups.md) | Review of snapshot queues, reconnections, the expiry without a cluster time and large backups |
| [service-times.md](service-times.md) | Queueing without a guessed normal latency |
| [slow-round-trips.md](slow-round-trips.md) | Slow status shards counted as unreachable |
| [takeover-wait.md](takeover-wait.md) | Takeovers moved all clocks, and now wait for them in a large cluster |
| [tests-replaced-for-overload.md](tests-replaced-for-overload.md) | What replaces each removed test of 0.5.0 |
| [tickets-under-latency.md](tickets-under-latency.md) | Tickets and synchronized rounds under queueing and stalls |
| [time-at-full-size-after-flow-control.md](time-at-full-size-after-flow-control.md) | 400 machines after the work on overload, for 5 minutes and with faults, with [the generated tables](time-at-full-size-728d397b.md) |
| [time-at-full-size.md](time-at-full-size.md) | Where the time goes on 400 machines, with [the generated tables](time-at-full-size-8c5bf000.md) |
| [time-accounting.md](time-accounting.md) | The tool that shows where the time goes: its design, and the planted causes that it names |

## Release 0.5.0

| Entry | Subject |
|---|---|
| [400-nodes-after-the-hot-key-fixes.md](400-nodes-after-the-hot-key-fixes.md) | 400 machines again, after the fixes for hot keys |
| [400-nodes-with-1000-clients.md](400-nodes-with-1000-clients.md) | 1,000 clients on 400 machines in three zones |
| [hot-keys-on-42-machines.md](hot-keys-on-42-machines.md) | The overload of 1,000 clients, on 42 machines |
| [agent-components.md](agent-components.md) | Components of the agent |
| [assume-no-disk-rollback.md](assume-no-disk-rollback.md) | Standard Raft availability for disks that are never restored |
| [asynchronous-log-writes.md](asynchronous-log-writes.md) | Asynchronous log writes |
| [audit-of-0.5.md](audit-of-0.5.md) | History check and review of recovery, storage and versions after 0.4.0 |
| [blocking-snapshots.md](blocking-snapshots.md) | The copy that a shard waits for after `accept-loss` |
| [callers-run-cycles.md](callers-run-cycles.md) | Callers run the cycles of an idle client |
| [catch-up-rate.md](catch-up-rate.md) | The rate of a catch-up, and of returning leaders |
| [change-feed.md](change-feed.md) | Change feed |
| [client-cache-misses.md](client-cache-misses.md) | Cache misses in a saturated client |
| [continuous-backup.md](continuous-backup.md) | Continuous backup |
| [coordinator-rebalancing.md](coordinator-rebalancing.md) | Coordinators behind a load balancer |
| [correlated-failures.md](correlated-failures.md) | Correlated failures: targets and results |
| [cycle-pacing.md](cycle-pacing.md) | Fewer and cheaper cycles |
| [degraded-service.md](degraded-service.md) | Service on a degraded network or disk: targets and results |
| [descending-pages.md](descending-pages.md) | Descending pages |
| [embedded-begin.md](embedded-begin.md) | Begin inside the home shard's Prepare |
| [feed-segment-deltas.md](feed-segment-deltas.md) | Segments as deltas against the prepare records |
| [final-timing-of-0.5.md](final-timing-of-0.5.md) | The final timing on one machine, against 0.4.0, the baseline, PostgreSQL and etcd |
| [final-check-of-0.5.md](final-check-of-0.5.md) | History check, simulations of the store and reproductions on the final code |
| [five-replicas-in-the-store.md](five-replicas-in-the-store.md) | Five replicas in the store |
| [five-replicas.md](five-replicas.md) | Five replicas |
| [hot-and-saturated-nodes.md](hot-and-saturated-nodes.md) | Relieving a hot or saturated node within two seconds |
| [hot-key-ceiling.md](hot-key-ceiling.md) | The ceiling of one key |
| [immediate-elections.md](immediate-elections.md) | The failover after a killed process |
| [import-from-standard-input.md](import-from-standard-input.md) | Import from standard input |
| [item-full-error.md](item-full-error.md) | An error for a full item |
| [key-scan.md](key-scan.md) | Key scans |
| [latency-bound-callers.md](latency-bound-callers.md) | Callers whose throughput latency bounds |
| [lazy-follower-batches.md](lazy-follower-batches.md) | Batches for the lazy follower |
| [link-quality.md](link-quality.md) | Leaders leave a node whose links lose packets |
| [live-board.md](live-board.md) | Live updates of the example board |
| [load-machines.md](load-machines.md) | Do the load machines limit 1,000 clients? |
| [latency-makes-work.md](latency-makes-work.md) | The work of a hot key when its commits are slow |
| [many-clients-at-full-load.md](many-clients-at-full-load.md) | 1,000 clients at the full load |
| [memory-pool.md](memory-pool.md) | One memory pool per node |
| [mutation-directives.md](mutation-directives.md) | Mutations that move with the code |
| [offline-export.md](offline-export.md) | Exporting given-up data directories offline |
| [overlapping-queries.md](overlapping-queries.md) | Commit bounds and overlapping status queries |
| [node-throttle.md](node-throttle.md) | A saturated node with many small clients computes and spreads its admitted share |
| [overload-latency.md](overload-latency.md) | Short queues in a deep overload, and none inferred from a slower store |
| [ownership-round.md](ownership-round.md) | The ownership round of a read |
| [paced-admission.md](paced-admission.md) | Pacing the admission, not every cycle |
| [packet-cost.md](packet-cost.md) | The cost of a packet, and of a small client |
| [packet-pacing.md](packet-pacing.md) | Fewer packets on a small machine with many connections |
| [parallel-restore.md](parallel-restore.md) | A restore by many processes, without transactions |
| [partial-items.md](partial-items.md) | A wide request keeps only the entries that it uses |
| [peak-throughput.md](peak-throughput.md) | What bounds the peak of one machine |
| [quiescent-shards.md](quiescent-shards.md) | Quiescent shards |
| [recovery-decision.md](recovery-decision.md) | One decision function for recovery |
| [referenced-keys.md](referenced-keys.md) | Opening a large board in one snapshot |
| [release-check-of-0.5.md](release-check-of-0.5.md) | Release check of 0.5.0 as a user: old data, old programs, installation and input files |
| [remove-undo.md](remove-undo.md) | Removing `node undo` and rule G13 |
| [reordered-replication.md](reordered-replication.md) | Replication over a network that reorders frames |
| [review-of-0.5-safety-fixes.md](review-of-0.5-safety-fixes.md) | Review of the safety fixes of 0.5.0 |
| [review-of-backups-and-references.md](review-of-backups-and-references.md) | Review and history check of continuous backups, references and the changes beside them |
| [review-of-five-replicas-and-feeds.md](review-of-five-replicas-and-feeds.md) | Review and history check of five replicas, feeds and the changes beside them |
| [review-of-hot-keys-and-relays.md](review-of-hot-keys-and-relays.md) | Review of the last changes to hot keys, relays and leaders |
| [review-of-tickets-and-watches.md](review-of-tickets-and-watches.md) | Review of tickets, hot keys and watches |
| [review-of-expiry-takeovers-and-tickets.md](review-of-expiry-takeovers-and-tickets.md) | Review of expired requests, the takeover wait and tickets |
| [rolling-upgrades.md](rolling-upgrades.md) | Rolling upgrades: fence every node, then permit new formats |
| [selective-recovery.md](selective-recovery.md) | Recovering some keys from a backup |
| [service-credentials.md](service-credentials.md) | Service credentials |
| [space-allocation.md](space-allocation.md) | One allocator for disk space, and a planner that knows sizes |
| [sync-service-time.md](sync-service-time.md) | A slow sync is not a queue |
| [targets-of-0.5.md](targets-of-0.5.md) | The targets of 0.5.0 |
| [test-changes-0.5.md](test-changes-0.5.md) | Released tests that changed after 0.4.0 |
| [short-manual.md](short-manual.md) | A manual for a newcomer |
| [test-tiers.md](test-tiers.md) | Quick and integration tests, and parallel CI |
| [tickets.md](tickets.md) | Tickets: real-time order without validations |
| [typescript-closures.md](typescript-closures.md) | Closures in the TypeScript client |
| [validity-lookahead.md](validity-lookahead.md) | A longer lookahead of validUntilTs |
| [watches.md](watches.md) | Watches |
| [zeroed-log-segments.md](zeroed-log-segments.md) | Zeroed log segments |
| [zone-failover.md](zone-failover.md) | The loss, pause and return of a zone |
| [zone-maintenance.md](zone-maintenance.md) | Moving only the leaders out of a zone |
| [zone-placement.md](zone-placement.md) | Every shard spans the zones, at any node count |
| [zones-on-42-machines.md](zones-on-42-machines.md) | Three zones on 42 machines |

## Design and protocol

| Entry | Subject |
|---|---|
| [prior-work.md](prior-work.md) | Jubilee compared with published designs |
| [agent-design.md](agent-design.md) | The shard agent as a state machine that runs ahead of the store |
| [real-time-order.md](real-time-order.md) | Real-time order for every observer, without a token: the safety argument and the cost |
| [lock-queue.md](lock-queue.md) | One lock queue per key: deadlocks, overload, pages and bounded counters |
| [lock-hand-over.md](lock-hand-over.md) | The roofline of a hot key, delegated commits with their safety argument, and the results of all contention workloads |
| [lock-inheritance.md](lock-inheritance.md) | Wide closures among blind writes, and priority inheritance |
| [lock-overload.md](lock-overload.md) | Telling the overload of a key from a burst within 0.2 s |
| [takeover-cost.md](takeover-cost.md) | Intent records, so that a takeover need not scan the shard |
| [agent-cost.md](agent-cost.md) | The agent's CPU cost, caches and second read rounds |
| [large-items.md](large-items.md) | Large items as a log of immutable chunks |
| [backup.md](backup.md) | A consistent backup that outlasts failovers; imports that resume exactly once |
| [restore-ids.md](restore-ids.md) | Transaction IDs across a restore |
| [hot-keys.md](hot-keys.md) | Backlogs, whole-list reads and reservations on a hot key |
| [hot-key-refresh.md](hot-key-refresh.md) | Shared refreshes of undecided versions, and rule O6 |
| [protocol-review.md](protocol-review.md) | The safety arguments of O6, shared refreshes, shared memory and snapshots, relays and the later rules; why random seeds missed a flaw; the fault test of a large cluster |
| [status-query-or-resolve.md](status-query-or-resolve.md) | Asking a status key against waiting for Resolve |
| [status-queries.md](status-queries.md) | Bounding the status queries to a slow shard |
| [contended-conditions.md](contended-conditions.md) | Conditions and writes of one field in alternating batches |
| [hot-cards.md](hot-cards.md) | The messages and second read rounds of hot cards; a latency model of 2,000 shards |
| [event-loop.md](event-loop.md) | One event loop per process; the roofline with packets and syncs; what did not help with relays |
| [request-path-results.md](request-path-results.md) | The request path against the release, the null system and its targets; what batching can buy |
| [agent-rounds.md](agent-rounds.md) | Rounds of the agent loops, and the savings that did not show |
| [cpu-per-transaction.md](cpu-per-transaction.md) | Allocation, profile-guided optimization, pauses and loops once the profile is flat |
| [protocol-allocation.md](protocol-allocation.md) | Allocations and copies in the agent and the writer |
| [protocol-cache-misses.md](protocol-cache-misses.md) | Hash tables and prefetches in the agent; pools, slabs and other attempts that failed |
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
| [node-admission.md](node-admission.md) | One slow node: credits per node, and timeouts per connection |
| [coordinator-admission.md](coordinator-admission.md) | Strict decoding, and the limits on calls and bytes |
| [flow-control.md](flow-control.md) | One queue in a coordinator, one window per node in a client, and large calls beside small ones |
| [reported-queueing.md](reported-queueing.md) | Windows that follow the queueing which a node reports; one budget per node |
| [heavy-callers.md](heavy-callers.md) | Where small calls waited behind large ones, and the pauses that remove it |
| [http-serving.md](http-serving.md) | HTTP libraries against own connection loops, conformance, and overload through each interface |
| [coordinator-overload.md](coordinator-overload.md) | Saturated CPUs and heavy callers at a coordinator |
| [error-details.md](error-details.md) | Which API errors state an outcome |
| [coordinator-throughput.md](coordinator-throughput.md) | The cost of gRPC and JSON, and the `Execute` stream |
| [typescript-client.md](typescript-client.md) | Unary calls against the stream, and tokens, in the TypeScript client |
| [example-application.md](example-application.md) | Token cookies, the browser test, injected unknown outcomes, and installation |

## Bundled store

| Entry | Subject |
|---|---|
| [raft-log.md](raft-log.md) | One Raft log for all shards of a node |
| [storage-write-path.md](storage-write-path.md) | The baseline's write path |
| [storage-engine.md](storage-engine.md) | Evaluation on the leader, deltas and the write-back table |
| [sorted-runs.md](sorted-runs.md) | Sorted runs instead of Pebble |
| [large-data.md](large-data.md) | Latency, peak and restarts with 15.7 GB per node, under the event loop |
| [uncached-writes.md](uncached-writes.md) | Patches instead of old values in the log, and the bytes of a commit |
| [background-latency.md](background-latency.md) | What background work, the garbage collector and the hosts add to the latency with large data |
| [cold-key-designs.md](cold-key-designs.md) | Value separation, expiring status records, warm followers and sector writes: all rejected |
| [restart-time.md](restart-time.md) | The time until a restarted node votes |
| [purging.md](purging.md) | Removing deleted data from the log and the table files |
| [raft-partitions.md](raft-partitions.md) | Raft on several threads; read rounds beside the library; a Raft core that was not kept |
| [storage-pacing.md](storage-pacing.md) | Pauses between Raft rounds, and idle ticks |
| [storage-heap.md](storage-heap.md) | Garbage collection and huge pages on a storage node |
| [data-beyond-cache.md](data-beyond-cache.md) | Data ten times the caches, under a memory cgroup: disk reads, cache shares, compaction and value separation |
| [memory-limit.md](memory-limit.md) | Backlogs that follow the memory budget, so that the kernel kills no node |
| [store-at-60000.md](store-at-60000.md) | The store's stalls and CPU at 60,000 transactions per second |
| [storage-recovery.md](storage-recovery.md) | How a replica with an empty, old or corrupt disk rejoins safely |
| [storage-lost-replicas.md](storage-lost-replicas.md) | Detecting and accepting the loss of two replicas; demoting a node that is down |
| [bootstrap.md](bootstrap.md) | Why empty disks start a shard only once |
| [large-records.md](large-records.md) | Why values of tens of MiB caused elections |
| [storage-membership.md](storage-membership.md) | Moving replicas: configurations, ghost groups and dead voters |
| [storage-disk-failures.md](storage-disk-failures.md) | Disk errors with Pebble inside the process |
| [failover-under-load.md](failover-under-load.md) | The loss, return and rebuild of a storage node under load |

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
| [relays.md](relays.md) | Every packet by kind; relays through cells of nodes; the lazy follower |
| [small-clients.md](small-clients.md) | 600 small clients; a standby relay; cells of 20, a ring placement and other attempts against slow nodes; hot keys at the rates of 400 nodes |
| [relays-under-stress.md](relays-under-stress.md) | Pings and dials that fed an overload; how a hot node stops relaying |
| [hot-nodes.md](hot-nodes.md) | Moving leaders and status keys away from hot and slow nodes |
| [leader-balancing.md](leader-balancing.md) | Moving leaders off slow nodes by predicted delay |
| [handover.md](handover.md) | The latency of calls during a leader handover |
| [transport.md](transport.md) | Which goroutine writes to a socket |
| [routing.md](routing.md) | How a request finds a new leader |
| [partial-partitions.md](partial-partitions.md) | Relaying around a broken path |
| [gossip-and-cluster-time.md](gossip-and-cluster-time.md) | The distribution of resolvedTs, and a wall time that tolerates wrong clocks |
| [placement.md](placement.md) | The initial placement: shard replicas in groups of nodes |
| [membership.md](membership.md) | The placement table, its controller and the planner |
| [copied-clusters.md](copied-clusters.md) | Refusing copies of a cluster, and nodes that run twice |
| [credentials.md](credentials.md) | The identity and validity of certificates |
| [monitoring.md](monitoring.md) | Metrics at scrape time, the cost of spans, and what the runbook's drills showed |
| [local-cluster.md](local-cluster.md) | Ports and child processes of a cluster on one machine |

## Verification

| Entry | Subject |
|---|---|
| [simulation.md](simulation.md) | What makes random seeds find bugs; mutation checks |
| [checker.md](checker.md) | The history checker's algorithm and cost |
| [checking-real-time-order.md](checking-real-time-order.md) | How the checker and the audit test real-time order |
| [safety-reviews.md](safety-reviews.md) | A model's reviews of the safety arguments since release e4c8eb3 |
| [storage-fault-tests.md](storage-fault-tests.md) | The store's fault suite and simulated disk |
| [audit.md](audit.md) | The black-box audit and its runs |
| [audit-after-e4c8eb3.md](audit-after-e4c8eb3.md) | The audit of the changes since release e4c8eb3 |
| [audit-after-76ff07d.md](audit-after-76ff07d.md) | A model's review and audit of the partitions, the read rounds, flow control and the catch-up by changed keys |
| [slow-replicas.md](slow-replicas.md) | Latency with a slow disk or follower; round trips of a read and a commit |
| [fault-tests-on-machines.md](fault-tests-on-machines.md) | Faults on a cluster of separate machines |
| [bounded-metadata.md](bounded-metadata.md) | Memory, disk and metadata over 30 minutes with a cut-off shard |
| [review.md](review.md) | A review of the changed tests and of the code outside the simulator |
| [review-of-memory-feeds-and-points.md](review-of-memory-feeds-and-points.md) | A model's review of a node's memory bound, feed pages and restore points |
| [review-of-recreated-shards-and-the-oracle.md](review-of-recreated-shards-and-the-oracle.md) | A model's review of sessions on recreated shards, the oracle's rule for an outdated version, and the wait of `accept-loss` |
| [review-of-store-losses-and-s3.md](review-of-store-losses-and-s3.md) | A model's review of sessions after an outside store's loss, recreated shards, marks of 0.5.0 and the retries of S3 |
| [review-of-monotonic-conditions.md](review-of-monotonic-conditions.md) | A model's review of rules C16 and C17, the short leases, and elections between two survivors |
| [review-of-leader-upload-and-credential-fixes.md](review-of-leader-upload-and-credential-fixes.md) | A model's review of a waiting leader, referenced reads, uploads, service tokens and deleted state |
| [review-of-the-last-changes.md](review-of-the-last-changes.md) | A model's review of the throttle of three nodes, histories of 0.4.0, added credentials and a restore's copies |
| [new-user.md](new-user.md) | Following the manual from a fresh clone: unsafe defaults, tests on two cores, and the fixtures |
| [impossibility-review.md](impossibility-review.md) | The review of each argument that a bug cannot be fixed |
| [test-changes.md](test-changes.md) | The review of each test that has changed since release 1217076 |

## Bugs

| Entry | Subject |
|---|---|
| [bugs-protocol.md](bugs-protocol.md) | The agent and the writer, found by the simulation |
| [bugs-storage-faults.md](bugs-storage-faults.md) | The bundled store and its tests |
| [bugs-network.md](bugs-network.md) | The transport, the router and the node |
| [bugs-interfaces.md](bugs-interfaces.md) | Configuration, the API and the command line |
| [bugs-machines.md](bugs-machines.md) | Those found on separate machines |

Each bug since release 0.3.0 has its own entry, `bug-NAME.md`, with its state, cause and test. [Known issues](../docs/known-issues.md) lists the open ones.

## Measurement

| Entry | Subject |
|---|---|
| [documented-limits.md](documented-limits.md) | Stated limits that break no promise |
| [cost-of-fixes.md](cost-of-fixes.md) | The bug fixes against release 1217076 |
| [distributed-benchmark.md](distributed-benchmark.md) | Load and checks on many machines: the shuffle, clocks, and processes that lose power |
| [benchmark-method.md](benchmark-method.md) | How `jubilee bench` generates load, measures and injects faults |
| [scaling.md](scaling.md) | Every run on 12 to 400 separate machines, and the bottlenecks at 400 |
| [baseline.md](baseline.md) | The baseline, c968f6f: the first whole system, before speed work |
| [roofline.md](roofline.md) | The least cost of `boards`, calculated from unit costs |
| [width.md](width.md) | Every workload, interface and transaction shape |
| [classic-design.md](classic-design.md) | The classic design on the same store |
| [peers.md](peers.md) | The setup and tuning of PostgreSQL and etcd |
| [results-e4c8eb3.md](results-e4c8eb3.md), [measurements.md](measurements.md) | The figures and verdicts up to release e4c8eb3, and their runs |
| [400-nodes-with-flow-control.md](400-nodes-with-flow-control.md) | 300,000/s for 6 minutes on 400 machines; faults, small clients and the peak there; 63 eight-core machines |
| [400-nodes-with-event-loop.md](400-nodes-with-event-loop.md) | The event loop and real-time order on 102, 400 and 198 machines: a collapse, and its cause |
| [400-nodes-with-relays.md](400-nodes-with-relays.md) | e4c8eb3 on 400 machines: 410,000/s at the peak, and three collapses at 300,000/s |

## Targets and results

These are the targets of the work after release e4c8eb3. The entries above have the commands, the commits and the worse runs.

| Area | Target | Measured | Verdict |
|---|---|---|---|
| [Simulation](../docs/internals/simulation.md) | 1,000,000 seeds with no violation | 0 violations at bbd341e, and in 594,799 seeds at 2ce9942 | Met at the first commit |
| [Audit](audit-after-76ff07d.md) | No broken promise on separate machines | 204,530 calls on 9 machines at b363945; later commits on one machine only | Met at that commit |
| [Real-time order](real-time-order.md) | No card with the old access list, without a token | No violation under all faults; 1.9% more CPU | Met, with an assumption on clock rates |
| Maintenance | Two intact replicas serve within 5 s | 0.9 to 3.9 s | Met |
| | Service within 3 s of a partial partition | 0.5 to 1.8 s | Met |
| [Request path](request-path-results.md) | Within 1.4 times the null system on 12 nodes; 24,000/s within 100 ms | p50 1.3 to 1.8 times, p99 1.2 to 2.3 times; below 15,000/s | **Missed** |
| | 5,000 per core, and 80,000/s | 2,555 to 2,752 per core at 60,000/s, which is below the release; a peak of 72,000/s | **Missed** |
| | At 10,000/s: 2,000 per core and 4.5 ms | 1,096 to 1,139, and 8.7 to 9.7 ms | **Missed** |
| | [Peers](../docs/performance.md#other-systems): 5 times the peak, 3 times per core, ahead at 32 callers | 3.9, 1.8 and 0.51 times PostgreSQL | **Missed** |
| | One caller: at most 1.4 times etcd's commit | 1.1 times | Met |
| | p99 of the other shards when a node is killed; paused | Unchanged; 4.6 to 16 times, one run each on two machines | Met; **Missed** |
| [Flow control](reported-queueing.md) | Goodput and quick refusals under overload | Library: 89 to 111%, refusals in up to 160 ms. [Coordinators](http-serving.md): met for unary gRPC; 28 to 51% over HTTP/1.1 | **Missed** in part |
| | [Small calls beside large ones](heavy-callers.md): 5 times | 2.8 to 5.0 times; up to 8.6 through JSON | Met, except for JSON |
| [Large data](large-data.md) | 60% of the cached peak | 68 to 72% | Met |
| | p99 within 1.5 times that of cached data; no 10 s above twice the p99 | 1.2 and 1.6 times; 2.9 times | Met in one pair of two; **Missed** |
| | 25 KB written per commit | 49 KB | **Missed** |
| | 30 minutes without a failure; a killed node's shards serve in 1.5 s; it votes in 10 s | No failure; in 5 of 6 kills; 7.0 to 9.3 s | Met, but for one kill |
| Contention | Paired updates: p99 at most 2 times | 1.96 to 2.25 times | **Missed** in some runs |
| | One ID sent twice: at most 2 times | 1.3 to 1.7 times | Met |
| | Transfers: 80% goodput; waits within 250 ms | Goodput met; the slowest wait was 259 to 274 ms at 30,000/s offered | **Missed** by 24 ms |
| | A slow closure commits within three runs | Two runs | Met |
| | Moves among lists: 600/s | 849 to 1,019/s | Met |
| | `hot-update`: 75% of PostgreSQL | 47 to 57% | **Missed** |
| | Bounded counter: 5,000/s | 10,284 to 12,594/s | Met |
| [400 machines](400-nodes-with-flow-control.md) | 300,000/s for 6 minutes with at most 0.01% failed | 0.0076%, on f85980f | Met |
| | No 10 s above 0.1% failed; latency near the null system's | 0.25%; p50 2.3 to 2.5 times, p99 2.9 to 8.6 times | **Missed** |
| | Under faults: 0.1% failed, and twice the normal p99 | 0.008%; 3.0 times | Met; **Missed** |
| | A peak of 600,000/s; `commits` and 600 small clients at 300,000/s | 545,796/s; 7.7% and 6 to 11% failed | **Missed** |
| | 300,000/s with a commit p99 of 100 ms on 64 eight-core nodes | 120,000/s on 63 | **Missed** |
| Watches and the change feed | | Not built | **Missed** |

### Release e4c8eb3

Each link has the command, the commit and the worse runs. Unless stated, the hardware is one 32-core VM with 6 storage nodes.

| Area | Target | Measured | Verdict |
|---|---|---|---|
| [Simulation](../docs/internals/simulation.md) | 1,000,000 seeds with no violation | 0 violations; 238 of 238 mutations detected | Met |
| [Audit](audit.md) | No broken promise on separate machines | On 9925b23 and 19 machines: 993,811 calls on 12 nodes, and 716,909 on 72 nodes with 800 shards and relays forced on | Met; at most 79 nodes |
| [Orphans](results-e4c8eb3.md#faults-under-load) | 95% of throughput; p99 within 1.5 times | 99%; 1.09 times. Killed clients: 1.24 times, but 7.6 in a run with 13% steal time | Met, but for that run |
| | Settled within 2 s | 1.26 s | Met |
| [Hot keys](results-e4c8eb3.md#hot-keys) | 5,000 commits/s with p99 of 25 ms and 15 ms | 17.2 ms and 7.4 ms in the worst `hot-list` runs | Met |
| | Peak of 20,000 commits/s, list and value | 20,000 within limits, except `hot-put` with random IDs: commit p99 of 45 to 93 ms while leaders move, then 27 to 33 | Met, but **missed** in the first 12 s of that case |
| | 10,000 members at 70% of 100; 100,000 work | 95%; they work, at 33% | Met |
| | [Twice the peak](results-e4c8eb3.md#overload): 80% goodput, quick refusals | 125 to 151% of 45,000/s; refusal p99 of at most 18 ms | Met at 90,000/s offered, which is only 1.4 times the rate served |
| | `hot-update` with 1,000 writers: 80%, no starvation | 86 to 101% | Met |
| | A whole-item condition gets its turn | Tested, not timed | Met |
| [Cut-off shard](results-e4c8eb3.md#faults-under-load) | Others: 99.9% success, p99 within 1.5 times | 2 failures in 6 runs; 1.11 times | Met |
| | Errors name the shard; blocked keys near zero | All named it; 0 to 14 keys, and 0 to 9 at the end | Errors met; **missed** by a few keys |
| [Churn](bounded-metadata.md) | Level for 30 minutes; zero within 120 s | Level from minute 12; zero within 72 s | Met |
| [Peers](results-e4c8eb3.md#other-systems) | Peak 5 times on `peer-mix` and `peer-write` | 3.7 and 3.3 times, on a contended host | **Missed** |
| | Peak 2 times on `peer-uniform` | 2.4 times | Met |
| | Per core 2 times | 2.2 and 2.6 times | Met |
| | 2 times the classic design | 5.0 times | Met |
| [`boards`](results-e4c8eb3.md#boards) | 60,000/s within limits | In three runs of three on one VM; in none on another | Met on a quiet host only |
| | 3,000 per core | 3,004 to 3,421 on two VMs; 2,446 to 3,076 on a third | Met on a quiet host only |
| | 90% of reads in one round | 95% or more | Met |
| | [Twice the peak](results-e4c8eb3.md#overload): 80% goodput | 120%, 77% and 118% of 65,000/s; refusal p99 of 0.4 to 1.4 s | **Missed** in one run, with 6% steal time |
| | [Data ten times the caches](results-e4c8eb3.md#data-beyond-memory), under a memory cap: half the rate | 23%, bound by the reads of one shared disk | **Missed** |
| [Low load](slow-replicas.md) | 2 round trips; 2 replicated writes | 2 and 2 | Met |
| | Slow disk or follower: p99 within 1.5 times | 1.04 times | Met |
| [Node lost](results-e4c8eb3.md#loss-and-return-of-a-node) | Serves in 1.5 s; p99 within 2 times | Kill: 0.08 s; 1.11 times. Pause: 1.1 s; reads 3.9 times in one run, and up to 19 on a shared machine | **Missed** for the p99 in a pause |
| | No pile-up afterwards | No failure; p99 at most 1.12 times afterwards, and 1.29 during the catch-up | Met, except in a run that 29% steal time overloaded throughout |
| [Coordinators](results-e4c8eb3.md#interfaces) | gRPC 70%, JSON 50% of the library | Stream 90%, unary 61%, JSON 63%; 62%, 48% and 35% in a contended round | **Missed** for unary calls, and in that round |
| [400 processes](results-e4c8eb3.md#400-storage-processes) | Start in 2 minutes; 2% of a core, 150 MB | 4 to 9.5 s; at most 1.87% and 90 MiB | Met |
| [400 machines](400-nodes-with-relays.md) | 300,000/s for 5 minutes, p99 100 ms, 0.1% failures | 277,181/s, 2,691 ms, 7.6% on e4c8eb3. The next three rows are from [before relays](scaling.md). | **Missed** |
| | Peak per node 80% of that at 50 | 30% | **Missed** |
| | Power loss and a cut: p99 within 2 times | 1.36 and 0.77 times, at 50,000/s | Met |
| | Highest rate of `commits` | 30,019/s with no failure; 44,760/s with 0.17% | Reported |
| [Test cluster](../docs/testing.md) | Starts within 1 s | 2 ms | Met |
| [Import and export](backup.md#published-figures) | 5 times commits per key | 7.4 and 14.5 times one-key commits; import 2.6 to 3 times five-key commits | Met against one-key commits |
| | Foreground p99 within 2 times | At most 1.7 times | Met |
