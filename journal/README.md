# Journal

Each entry records one decision or investigation: the problem, the options, the measurements and what failed. Its
figures belong to the commit and machine that it names. [docs/](../docs) describes the present system.
A commit that is marked "not kept" is not in this repository's history. A rejected design is now committed and then reverted, so that its hash stays valid.
Entries keep the names of their time: settledTs is now resolvedTs, its exceptions are the unresolved list, and a clock's lead is its lookahead.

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

### Bugs of release 1217076 and of their fixes

**Open after an attempt:**
[backlog-tail-times-out](bug-backlog-tail-times-out.md), [fast-clock-retains-all-status-records](bug-fast-clock-retains-all-status-records.md),
[hot-update-under-faults](bug-hot-update-under-faults.md), [key-blocked-by-status-shard](bug-key-blocked-by-status-shard.md),
[large-requests-exceed-memory](bug-large-requests-exceed-memory.md), [larger-overwrite-set-fills-disk](bug-larger-overwrite-set-fills-disk.md),
[merged-token-misses-rollback](bug-merged-token-misses-rollback.md), [outside-store-rollback-undetected](bug-outside-store-rollback-undetected.md),
[queued-entries-cause-election](bug-queued-entries-cause-election.md), [replay-refuses-healthy-calls](bug-replay-refuses-healthy-calls.md),
[retry-after-import-without-horizon](bug-retry-after-import-without-horizon.md), [slow-candidate-delays-commits](bug-slow-candidate-delays-commits.md),
[slow-commit-starves](bug-slow-commit-starves.md), [slow-reads-keep-leader](bug-slow-reads-keep-leader.md),
[slow-rebuild-never-ends](bug-slow-rebuild-never-ends.md), [slow-status-shard-delays-list](bug-slow-status-shard-delays-list.md),
[split-read-never-ends](bug-split-read-never-ends.md), [tests-depend-on-host-speed](bug-tests-depend-on-host-speed.md),
[two-intact-replicas-wait](bug-two-intact-replicas-wait.md), [typescript-exports-retired-element](bug-typescript-exports-retired-element.md),
[undo-drops-unresolved-writes](bug-undo-drops-unresolved-writes.md), [unobserved-rolling-restart-accepts-loss](bug-unobserved-rolling-restart-accepts-loss.md),
[wide-commit-is-refused](bug-wide-commit-is-refused.md).

**Impossible:**
[any-import-expires-undecided-ids](bug-any-import-expires-undecided-ids.md), [cluster-copy-accepted](bug-cluster-copy-accepted.md),
[former-replicas-serve](bug-former-replicas-serve.md), [given-up-node-keeps-serving](bug-given-up-node-keeps-serving.md),
[memory-snapshot-skips-recovery](bug-memory-snapshot-skips-recovery.md), [old-disk-and-second-loss](bug-old-disk-and-second-loss.md),
[page-blocked-by-other-field](bug-page-blocked-by-other-field.md), [short-poll-starves-closure](bug-short-poll-starves-closure.md),
[two-old-voters-serve](bug-two-old-voters-serve.md).

**Not reached:**
[board-refused-removal-forgotten](bug-board-refused-removal-forgotten.md), [changed-ctime-counts-as-copy](bug-changed-ctime-counts-as-copy.md),
[delayed-mark-repeats-halt](bug-delayed-mark-repeats-halt.md), [many-attempts-stop-collection](bug-many-attempts-stop-collection.md),
[retained-id-never-expires](bug-retained-id-never-expires.md), [slow-connections-hold-budget](bug-slow-connections-hold-budget.md),
[slowdown-refuses-light-load](bug-slowdown-refuses-light-load.md).

**Fixed:**
[abandoned-handover-panic](bug-abandoned-handover-panic.md), [abandoned-history-deleted](bug-abandoned-history-deleted.md),
[aborted-predecessors-fail-commits](bug-aborted-predecessors-fail-commits.md), [absent-agent-blocks-loss-acceptance](bug-absent-agent-blocks-loss-acceptance.md),
[accept-loss-omits-detected-copy](bug-accept-loss-omits-detected-copy.md), [accept-loss-original-disk](bug-accept-loss-original-disk.md),
[accept-loss-silent-nodes](bug-accept-loss-silent-nodes.md), [accept-loss-stale-table](bug-accept-loss-stale-table.md),
[accept-loss-table-fork](bug-accept-loss-table-fork.md), [acknowledged-overwrites-stay-blocked](bug-acknowledged-overwrites-stay-blocked.md),
[adapter-accepts-no-servers](bug-adapter-accepts-no-servers.md), [add-leaving-address](bug-add-leaving-address.md),
[after-id-hides-aborted-predecessor](bug-after-id-hides-aborted-predecessor.md), [agents-outlive-accept-loss](bug-agents-outlive-accept-loss.md),
[all-nodes-down-alert-masked](bug-all-nodes-down-alert-masked.md), [announcement-stalls-healthy-reads](bug-announcement-stalls-healthy-reads.md),
[audit-accepts-loss](bug-audit-accepts-loss.md), [audit-misses-real-time-order](bug-audit-misses-real-time-order.md),
[backup-livelock-on-slow-reads](bug-backup-livelock-on-slow-reads.md), [backup-lost-by-short-outage](bug-backup-lost-by-short-outage.md),
[batched-restart-accepts-loss](bug-batched-restart-accepts-loss.md), [blocked-key-exhausts-slots](bug-blocked-key-exhausts-slots.md),
[blocked-key-names-wrong-shard](bug-blocked-key-names-wrong-shard.md), [blocked-key-retry-storm](bug-blocked-key-retry-storm.md),
[board-back-repeats-form](bug-board-back-repeats-form.md), [board-draft-shown-to-next-user](bug-board-draft-shown-to-next-user.md),
[board-dropped-redirect-forgets-removal](bug-board-dropped-redirect-forgets-removal.md), [board-other-tab-ignores-announcement](bug-board-other-tab-ignores-announcement.md),
[board-post-cancels-removal](bug-board-post-cancels-removal.md), [board-saved-form-reported-unsaved](bug-board-saved-form-reported-unsaved.md),
[board-small-faults](bug-board-small-faults.md), [board-unknown-removal-forgotten](bug-board-unknown-removal-forgotten.md),
[bootstrap-after-demotion](bug-bootstrap-after-demotion.md), [bootstrap-deletes-added-nodes](bug-bootstrap-deletes-added-nodes.md),
[bootstrap-ignores-added-nodes](bug-bootstrap-ignores-added-nodes.md), [bootstrap-original-disk](bug-bootstrap-original-disk.md),
[brief-detach-discards-intact-data](bug-brief-detach-discards-intact-data.md), [burst-retries-without-progress](bug-burst-retries-without-progress.md),
[card-edit-corrupts-indexes](bug-card-edit-corrupts-indexes.md), [cli-begin-credentials-downgrade-token](bug-cli-begin-credentials-downgrade-token.md),
[cli-exit-1-after-commit](bug-cli-exit-1-after-commit.md), [cli-outdated-credentials-delete-tokens](bug-cli-outdated-credentials-delete-tokens.md),
[cli-overlapping-gets-erase-session](bug-cli-overlapping-gets-erase-session.md), [cli-put-waiting-for-input-misses-abort](bug-cli-put-waiting-for-input-misses-abort.md),
[cli-repeated-field-dropped](bug-cli-repeated-field-dropped.md), [cli-retry-after-waive-not-recorded](bug-cli-retry-after-waive-not-recorded.md),
[cli-session-lock-hang](bug-cli-session-lock-hang.md), [clock-ahead-stops-collection](bug-clock-ahead-stops-collection.md),
[closure-misses-observed-removal](bug-closure-misses-observed-removal.md), [closure-misses-own-write](bug-closure-misses-own-write.md),
[closure-read-goes-backward](bug-closure-read-goes-backward.md), [closure-skips-unknown-commit](bug-closure-skips-unknown-commit.md),
[condition-validation-livelock](bug-condition-validation-livelock.md), [config-reload-forgets-positions](bug-config-reload-forgets-positions.md),
[congestion-tests-relaxed](bug-congestion-tests-relaxed.md), [connection-burst-evicted](bug-connection-burst-evicted.md),
[contended-progress-expired-ids](bug-contended-progress-expired-ids.md), [controller-cut-blocks-rebuild](bug-controller-cut-blocks-rebuild.md),
[coordinator-keeps-old-token](bug-coordinator-keeps-old-token.md), [coordinator-pause-ends-transfers](bug-coordinator-pause-ends-transfers.md),
[copy-forward-memory](bug-copy-forward-memory.md), [copy-restored-in-place](bug-copy-restored-in-place.md),
[corrupt-replica-votes](bug-corrupt-replica-votes.md), [cut-off-coordinator-id-time](bug-cut-off-coordinator-id-time.md),
[cut-off-holder-keeps-clients](bug-cut-off-holder-keeps-clients.md), [cut-shard-counts-as-overload](bug-cut-shard-counts-as-overload.md),
[cut-stops-collection](bug-cut-stops-collection.md), [damaged-state-retained-after-reboot](bug-damaged-state-retained-after-reboot.md),
[dead-node-rebuild-fills-targets](bug-dead-node-rebuild-fills-targets.md), [dead-node-timer-restarts](bug-dead-node-timer-restarts.md),
[deferred-position-hides-later-commits](bug-deferred-position-hides-later-commits.md), [deferred-position-throttles-healthy-key](bug-deferred-position-throttles-healthy-key.md),
[degraded-alert-never-fires](bug-degraded-alert-never-fires.md), [dependent-read-starves](bug-dependent-read-starves.md),
[detached-volume-rebuilds-in-mount-point](bug-detached-volume-rebuilds-in-mount-point.md), [detour-large-commits-collapse](bug-detour-large-commits-collapse.md),
[down-shard-blocks-large-calls](bug-down-shard-blocks-large-calls.md), [drained-nodes-stop-collection](bug-drained-nodes-stop-collection.md),
[duplicate-deletes-sync-records](bug-duplicate-deletes-sync-records.md), [emptied-directory-blocks-restart](bug-emptied-directory-blocks-restart.md),
[empty-node-waits-for-table](bug-empty-node-waits-for-table.md), [empty-scans-stall-backup](bug-empty-scans-stall-backup.md),
[empty-start-hides-copy](bug-empty-start-hides-copy.md), [error-causes-missing](bug-error-causes-missing.md),
[etcd-auth-hides-restore](bug-etcd-auth-hides-restore.md), [etcd-burst-reaches-quota](bug-etcd-burst-reaches-quota.md),
[etcd-dead-connection](bug-etcd-dead-connection.md), [etcd-empty-member-reads-absent](bug-etcd-empty-member-reads-absent.md),
[etcd-empty-member-stops-all-shards](bug-etcd-empty-member-stops-all-shards.md), [etcd-garbage-fragments-outage](bug-etcd-garbage-fragments-outage.md),
[etcd-member-excluded-during-creation](bug-etcd-member-excluded-during-creation.md), [etcd-no-fsync-accepted](bug-etcd-no-fsync-accepted.md),
[etcd-pause-lifts-quota-limit](bug-etcd-pause-lifts-quota-limit.md), [etcd-pre-images-outage](bug-etcd-pre-images-outage.md),
[etcd-removed-leader-stale-read](bug-etcd-removed-leader-stale-read.md), [etcd-term-after-restore](bug-etcd-term-after-restore.md),
[expired-guard-needs-message-clock](bug-expired-guard-needs-message-clock.md), [expired-id-advances-clocks](bug-expired-id-advances-clocks.md),
[export-full-disk-leaks-pin](bug-export-full-disk-leaks-pin.md), [export-not-importable](bug-export-not-importable.md),
[external-agents-wait-for-paused-leader](bug-external-agents-wait-for-paused-leader.md), [failed-volume-stays-pinned](bug-failed-volume-stays-pinned.md),
[fast-clock-restarts-healthy-peers](bug-fast-clock-restarts-healthy-peers.md), [fast-rolling-kill-accepts-loss](bug-fast-rolling-kill-accepts-loss.md),
[fast-rolling-restart-accepts-loss](bug-fast-rolling-restart-accepts-loss.md), [field-read-version-trails](bug-field-read-version-trails.md),
[field-read-waits-for-slow-status-shard](bug-field-read-waits-for-slow-status-shard.md), [field-swap-refused](bug-field-swap-refused.md),
[first-agent-hides-store-rollback](bug-first-agent-hides-store-rollback.md), [first-host-skips-standby-check](bug-first-host-skips-standby-check.md),
[full-disk-never-marked-dead](bug-full-disk-never-marked-dead.md), [full-log-never-reopens](bug-full-log-never-reopens.md),
[generated-id-not-aborted](bug-generated-id-not-aborted.md), [generated-id-on-down-shard](bug-generated-id-on-down-shard.md),
[grpc-deflate-breaks-channel](bug-grpc-deflate-breaks-channel.md), [grpc-error-exceeds-metadata-limit](bug-grpc-error-exceeds-metadata-limit.md),
[h2spec-races-with-reply](bug-h2spec-races-with-reply.md), [halted-dump-hides-rollback](bug-halted-dump-hides-rollback.md),
[hard-link-backup-undetected](bug-hard-link-backup-undetected.md), [health-check-memory](bug-health-check-memory.md),
[hot-key-reads-starve](bug-hot-key-reads-starve.md), [hot-key-version-limit](bug-hot-key-version-limit.md),
[hot-list-and-new-card-read-starves](bug-hot-list-and-new-card-read-starves.md), [hot-list-hangs-node](bug-hot-list-hangs-node.md),
[hung-disk-blocks-rebuild](bug-hung-disk-blocks-rebuild.md), [hung-disk-memory](bug-hung-disk-memory.md),
[hung-disk-reported-ok](bug-hung-disk-reported-ok.md), [idle-connection-delays-shutdown](bug-idle-connection-delays-shutdown.md),
[idle-connections-block-handshakes](bug-idle-connections-block-handshakes.md), [import-accepts-invalid-lines](bug-import-accepts-invalid-lines.md),
[import-blocks-live-sessions](bug-import-blocks-live-sessions.md), [import-overwrite-identical](bug-import-overwrite-identical.md),
[import-stalls-over-large-items](bug-import-stalls-over-large-items.md), [injected-outcome-order](bug-injected-outcome-order.md),
[intact-voter-declared-lost](bug-intact-voter-declared-lost.md), [interrupted-node-add-blocks-additions](bug-interrupted-node-add-blocks-additions.md),
[interrupted-rotate-finish-refused](bug-interrupted-rotate-finish-refused.md), [interrupted-upgrade-loses-sync-records](bug-interrupted-upgrade-loses-sync-records.md),
[isolated-agent-keeps-leases](bug-isolated-agent-keeps-leases.md), [joint-demotion-marks-intact-voter](bug-joint-demotion-marks-intact-voter.md),
[large-calls-fail-in-brief-outage](bug-large-calls-fail-in-brief-outage.md), [large-hot-read-starves](bug-large-hot-read-starves.md),
[large-put-does-not-free-blocked-key](bug-large-put-does-not-free-blocked-key.md), [large-read-timeout-livelock](bug-large-read-timeout-livelock.md),
[large-reads-never-recover](bug-large-reads-never-recover.md), [large-stream-uploads-exclude-small-calls](bug-large-stream-uploads-exclude-small-calls.md),
[late-bootstrap-replica-withholds-vote](bug-late-bootstrap-replica-withholds-vote.md), [late-names-bind-loopback](bug-late-names-bind-loopback.md),
[lease-reads-stale](bug-lease-reads-stale.md), [load-budget-deadlock](bug-load-budget-deadlock.md),
[lock-lease-unbounded](bug-lock-lease-unbounded.md), [locks-held-for-cut-shard](bug-locks-held-for-cut-shard.md),
[loss-alarm-misses-other-agent-group](bug-loss-alarm-misses-other-agent-group.md), [loss-inflates-timeouts](bug-loss-inflates-timeouts.md),
[lost-credentials-runbook-fails](bug-lost-credentials-runbook-fails.md), [lost-hosts-return](bug-lost-hosts-return.md),
[many-bounds-stall](bug-many-bounds-stall.md), [many-clients-collapse](bug-many-clients-collapse.md),
[many-clients-queue-too-long](bug-many-clients-queue-too-long.md), [many-clients-test-loosened](bug-many-clients-test-loosened.md),
[mark-accepts-later-loss](bug-mark-accepts-later-loss.md), [marked-copy-hides-rollback](bug-marked-copy-hides-rollback.md),
[marked-token-accepts-modification](bug-marked-token-accepts-modification.md), [merge-fills-low-disk](bug-merge-fills-low-disk.md),
[missing-flag-value-prints-password](bug-missing-flag-value-prints-password.md), [missing-log-after-move](bug-missing-log-after-move.md),
[missing-log-loses-writes](bug-missing-log-loses-writes.md), [mixed-fields-export-not-recognized](bug-mixed-fields-export-not-recognized.md),
[move-cut-link](bug-move-cut-link.md), [move-waits-for-full-target](bug-move-waits-for-full-target.md),
[moved-controller](bug-moved-controller.md), [moved-directory-stays-a-copy](bug-moved-directory-stays-a-copy.md),
[nested-call-starves-closure](bug-nested-call-starves-closure.md), [new-history-recorded-late](bug-new-history-recorded-late.md),
[old-typescript-refuses-shared-cookie](bug-old-typescript-refuses-shared-cookie.md), [outcome-classes](bug-outcome-classes.md),
[outside-store-upgrade-has-no-revert](bug-outside-store-upgrade-has-no-revert.md), [overlapping-call-omits-aborted-predecessor](bug-overlapping-call-omits-aborted-predecessor.md),
[oversized-record](bug-oversized-record.md), [overwrite-never-frees-key](bug-overwrite-never-frees-key.md),
[overwrite-with-counter-stays-blocked](bug-overwrite-with-counter-stays-blocked.md), [own-host-name-binds-loopback](bug-own-host-name-binds-loopback.md),
[packet-loss-keeps-leaders](bug-packet-loss-keeps-leaders.md), [paged-closure-stalls-list](bug-paged-closure-stalls-list.md),
[paged-restart-exceeds-reply-limit](bug-paged-restart-exceeds-reply-limit.md), [paged-snapshot-starves](bug-paged-snapshot-starves.md),
[parked-backlog-times-out-on-idle-cluster](bug-parked-backlog-times-out-on-idle-cluster.md), [pause-ends-rebuild-permanently](bug-pause-ends-rebuild-permanently.md),
[paused-caller-holds-lock-queue](bug-paused-caller-holds-lock-queue.md), [paused-reader-exhausts-coordinators](bug-paused-reader-exhausts-coordinators.md),
[paused-voters-need-operator](bug-paused-voters-need-operator.md), [placement-cache-written-to-new-volume](bug-placement-cache-written-to-new-volume.md),
[polled-key-starves-closure](bug-polled-key-starves-closure.md), [position-limit](bug-position-limit.md),
[post-after-aborted-removal](bug-post-after-aborted-removal.md), [post-after-out-of-range-removal](bug-post-after-out-of-range-removal.md),
[postgres-16-keeps-locks](bug-postgres-16-keeps-locks.md), [postgres-canceled-wait-hidden-by-log-level](bug-postgres-canceled-wait-hidden-by-log-level.md),
[postgres-empty-first-host-stops-all-shards](bug-postgres-empty-first-host-stops-all-shards.md), [postgres-full-disk-reported-serving](bug-postgres-full-disk-reported-serving.md),
[postgres-hostssl-agent-exits](bug-postgres-hostssl-agent-exits.md), [postgres-read-after-write-not-durable](bug-postgres-read-after-write-not-durable.md),
[postgres-relaxed-read-not-durable](bug-postgres-relaxed-read-not-durable.md), [postgres-role-connection-leak](bug-postgres-role-connection-leak.md),
[postgres-silent-first-host](bug-postgres-silent-first-host.md), [postgres-stalled-disk-backend-growth](bug-postgres-stalled-disk-backend-growth.md),
[postgres-switchover-lost-commit](bug-postgres-switchover-lost-commit.md), [postgres-versions-repeat](bug-postgres-versions-repeat.md),
[postponed-merge-fills-disk](bug-postponed-merge-fills-disk.md), [pre-upgrade-copy-undetected](bug-pre-upgrade-copy-undetected.md),
[probes-raise-attempt-number](bug-probes-raise-attempt-number.md), [purge-after-backup](bug-purge-after-backup.md),
[purge-fails-when-node-restarts](bug-purge-fails-when-node-restarts.md), [purge-hangs-with-external-agents](bug-purge-hangs-with-external-agents.md),
[purge-keeps-damaged-directory](bug-purge-keeps-damaged-directory.md), [purge-keeps-deleted-key-names](bug-purge-keeps-deleted-key-names.md),
[purge-keeps-scan-cursor](bug-purge-keeps-scan-cursor.md), [purge-misses-late-data](bug-purge-misses-late-data.md),
[purge-waits-for-paused-move](bug-purge-waits-for-paused-move.md), [purge-waits-for-refused-snapshot](bug-purge-waits-for-refused-snapshot.md),
[put-behind-blocked-field-fills-key](bug-put-behind-blocked-field-fills-key.md), [ready-without-vote](bug-ready-without-vote.md),
[real-time-order-needs-clocks](bug-real-time-order-needs-clocks.md), [rebuild-fills-healthy-disks](bug-rebuild-fills-healthy-disks.md),
[rebuild-never-finishes](bug-rebuild-never-finishes.md), [rebuild-rounds-never-end](bug-rebuild-rounds-never-end.md),
[recreated-credentials-omit-marker](bug-recreated-credentials-omit-marker.md), [remote-large-read-times-out](bug-remote-large-read-times-out.md),
[replace-and-remove-stuck](bug-replace-and-remove-stuck.md), [replace-chain-stuck](bug-replace-chain-stuck.md),
[replica-votes-before-catch-up](bug-replica-votes-before-catch-up.md), [replication-latency-never-relearned](bug-replication-latency-never-relearned.md),
[reserved-prefix-omitted-from-backup](bug-reserved-prefix-omitted-from-backup.md), [restart-deletes-abandoned-corrupt-state](bug-restart-deletes-abandoned-corrupt-state.md),
[restart-forgets-copied-directory](bug-restart-forgets-copied-directory.md), [restart-serves-unmarked-copy](bug-restart-serves-unmarked-copy.md),
[restart-without-file-serves-copy](bug-restart-without-file-serves-copy.md), [restarted-candidate-serves-lost-write](bug-restarted-candidate-serves-lost-write.md),
[restore-fails-on-lock-key](bug-restore-fails-on-lock-key.md), [restore-horizon-outlasts-logged-time](bug-restore-horizon-outlasts-logged-time.md),
[restore-races](bug-restore-races.md), [restore-slow-link](bug-restore-slow-link.md),
[resume-complete-backup](bug-resume-complete-backup.md), [resumed-agent-serves-stale-snapshot](bug-resumed-agent-serves-stale-snapshot.md),
[resumed-e4c8eb3-restore-reapplies-ids](bug-resumed-e4c8eb3-restore-reapplies-ids.md), [resumed-leader-corrupts-restarted-peers](bug-resumed-leader-corrupts-restarted-peers.md),
[resumed-leader-diverges-after-demotion](bug-resumed-leader-diverges-after-demotion.md), [resumed-leader-forks-log](bug-resumed-leader-forks-log.md),
[resumed-old-import-reapplies-ids](bug-resumed-old-import-reapplies-ids.md), [retried-post-misses-aborted-predecessor](bug-retried-post-misses-aborted-predecessor.md),
[retry-after-import](bug-retry-after-import.md), [retry-after-resharding-restore](bug-retry-after-resharding-restore.md),
[returning-agent-halts-restored-cluster](bug-returning-agent-halts-restored-cluster.md), [returning-node-never-catches-up](bug-returning-node-never-catches-up.md),
[reused-counter-hides-loss](bug-reused-counter-hides-loss.md), [role-check-serializes-list](bug-role-check-serializes-list.md),
[rollback-error-outlasts-current-disks](bug-rollback-error-outlasts-current-disks.md), [rollback-test-races-with-mark](bug-rollback-test-races-with-mark.md),
[rolling-restart-accepts-loss](bug-rolling-restart-accepts-loss.md), [rotate-force-omits-nodes](bug-rotate-force-omits-nodes.md),
[rotate-switch-interrupted](bug-rotate-switch-interrupted.md), [rotation-keeps-deferred-position](bug-rotation-keeps-deferred-position.md),
[rotation-keeps-refused-sessions](bug-rotation-keeps-refused-sessions.md), [rotation-token-keeps-seven-positions](bug-rotation-token-keeps-seven-positions.md),
[second-bootstrap-with-added-node](bug-second-bootstrap-with-added-node.md), [second-bootstrap-without-records](bug-second-bootstrap-without-records.md),
[second-upgrade-refuses-sessions](bug-second-upgrade-refuses-sessions.md), [serving-without-quorum](bug-serving-without-quorum.md),
[settle-ignores-token-position](bug-settle-ignores-token-position.md), [settled-post-retry-omits-predecessor](bug-settled-post-retry-omits-predecessor.md),
[shared-session-starves-read-only](bug-shared-session-starves-read-only.md), [shutdown-truncates-reply](bug-shutdown-truncates-reply.md),
[silent-first-name-server](bug-silent-first-name-server.md), [silent-seeds](bug-silent-seeds.md),
[silent-store-rolling-restart-accepts-loss](bug-silent-store-rolling-restart-accepts-loss.md), [simulation-omits-early-copies](bug-simulation-omits-early-copies.md),
[single-shard-update-loses-turn](bug-single-shard-update-loses-turn.md), [slow-client-blocks-large-reads](bug-slow-client-blocks-large-reads.md),
[slow-disk-exceeds-shutdown-timeout](bug-slow-disk-exceeds-shutdown-timeout.md), [slow-disks-commit-nothing](bug-slow-disks-commit-nothing.md),
[slow-holder-releases-to-cut-off-candidate](bug-slow-holder-releases-to-cut-off-candidate.md), [slow-server-delays-other-takeovers](bug-slow-server-delays-other-takeovers.md),
[slow-state-file-keeps-dead-shard](bug-slow-state-file-keeps-dead-shard.md), [slow-store-livelock](bug-slow-store-livelock.md),
[slow-store-server-fails-other-shards](bug-slow-store-server-fails-other-shards.md), [slow-store-serves-no-shard](bug-slow-store-serves-no-shard.md),
[slow-syncs-release-all-leases](bug-slow-syncs-release-all-leases.md), [slow-upload-stalls-key](bug-slow-upload-stalls-key.md),
[snapshot-round-exceeds-memory](bug-snapshot-round-exceeds-memory.md), [stale-space-shortage-blocks-rebuild](bug-stale-space-shortage-blocks-rebuild.md),
[stale-watermark-after-bootstrap](bug-stale-watermark-after-bootstrap.md), [stalled-disk-blocks-rebuilds](bug-stalled-disk-blocks-rebuilds.md),
[stalled-medium-uploads-hold-budget](bug-stalled-medium-uploads-hold-budget.md), [stalled-reads-keep-leader](bug-stalled-reads-keep-leader.md),
[stalled-renewal-counts-as-copy](bug-stalled-renewal-counts-as-copy.md), [stalled-upload-blocks-large-calls](bug-stalled-upload-blocks-large-calls.md),
[status-hides-accept-loss](bug-status-hides-accept-loss.md), [status-hides-closed-cluster](bug-status-hides-closed-cluster.md),
[store-slowdown-restarts-agents](bug-store-slowdown-restarts-agents.md), [store-tests-skip-production-paths](bug-store-tests-skip-production-paths.md),
[survivor-deleted-after-restart](bug-survivor-deleted-after-restart.md), [sync-record-proves-loss-but-shard-serves](bug-sync-record-proves-loss-but-shard-serves.md),
[synchronized-reads-throttle-healthy-key](bug-synchronized-reads-throttle-healthy-key.md), [test-changes-unreviewed](bug-test-changes-unreviewed.md),
[token-drops-deferred-position](bug-token-drops-deferred-position.md), [token-switch-refuses-calls](bug-token-switch-refuses-calls.md),
[token-switch-refuses-streams](bug-token-switch-refuses-streams.md), [transport-test-flaky](bug-transport-test-flaky.md),
[truncated-reply-accepted-behind-haproxy](bug-truncated-reply-accepted-behind-haproxy.md), [truncated-segment-loses-writes](bug-truncated-segment-loses-writes.md),
[truncation-forgets-old-disk](bug-truncation-forgets-old-disk.md), [two-moved-nodes](bug-two-moved-nodes.md),
[typescript-commit-twice-after-suspend](bug-typescript-commit-twice-after-suspend.md), [typescript-crash-on-goaway](bug-typescript-crash-on-goaway.md),
[typescript-cut-off-coordinator](bug-typescript-cut-off-coordinator.md), [typescript-down-shard-fills-max-in-flight](bug-typescript-down-shard-fills-max-in-flight.md),
[typescript-empty-field-list](bug-typescript-empty-field-list.md), [typescript-exit-blocked-by-connect](bug-typescript-exit-blocked-by-connect.md),
[typescript-future-id-replaced](bug-typescript-future-id-replaced.md), [typescript-ignored-arguments-commit](bug-typescript-ignored-arguments-commit.md),
[typescript-large-commits-fail-permanently](bug-typescript-large-commits-fail-permanently.md), [typescript-not-committed-behind-retrying-proxy](bug-typescript-not-committed-behind-retrying-proxy.md),
[typescript-readonly-map-erases-fields](bug-typescript-readonly-map-erases-fields.md), [typescript-receive-window](bug-typescript-receive-window.md),
[typescript-refused-post-retry-commits](bug-typescript-refused-post-retry-commits.md), [typescript-retired-token-hides-rollback](bug-typescript-retired-token-hides-rollback.md),
[typescript-settle-storm](bug-typescript-settle-storm.md), [typescript-slow-call-never-succeeds](bug-typescript-slow-call-never-succeeds.md),
[typescript-token-after-key-rotation](bug-typescript-token-after-key-rotation.md), [typescript-token-invalid-in-cookie](bug-typescript-token-invalid-in-cookie.md),
[typescript-wrong-clock-after-failover](bug-typescript-wrong-clock-after-failover.md), [unbounded-merge-inputs](bug-unbounded-merge-inputs.md),
[undo-accepts-outdated-file](bug-undo-accepts-outdated-file.md), [undo-counts-copied-directory](bug-undo-counts-copied-directory.md),
[undo-counts-partial-log](bug-undo-counts-partial-log.md), [undo-fails-after-delayed-retention](bug-undo-fails-after-delayed-retention.md),
[undo-fails-after-first-start](bug-undo-fails-after-first-start.md), [undo-fails-beside-unaffected-nodes](bug-undo-fails-beside-unaffected-nodes.md),
[undo-leaves-replica-out-of-raft](bug-undo-leaves-replica-out-of-raft.md), [undo-loses-writes-before-mistake](bug-undo-loses-writes-before-mistake.md),
[undo-of-all-nodes-reverts-membership](bug-undo-of-all-nodes-reverts-membership.md), [undo-of-some-shards-stops-others](bug-undo-of-some-shards-stops-others.md),
[undo-omitted-shard-stops](bug-undo-omitted-shard-stops.md), [undo-refuses-printed-shards](bug-undo-refuses-printed-shards.md),
[undo-refuses-shard-of-empty-node](bug-undo-refuses-shard-of-empty-node.md), [undo-step-two-never-ends](bug-undo-step-two-never-ends.md),
[undo-unlisted-check-bypassed](bug-undo-unlisted-check-bypassed.md), [undo-uses-outdated-table](bug-undo-uses-outdated-table.md),
[undo-with-empty-node-loses-earlier-writes](bug-undo-with-empty-node-loses-earlier-writes.md), [undone-history-returns](bug-undone-history-returns.md),
[unknown-outcome-hides-overload](bug-unknown-outcome-hides-overload.md), [unrelated-cut-starves-pointer-closure](bug-unrelated-cut-starves-pointer-closure.md),
[unused-permit-skips-history](bug-unused-permit-skips-history.md), [unwritable-store-clears-state-file](bug-unwritable-store-clears-state-file.md),
[up-after-node-removal](bug-up-after-node-removal.md), [up-interrupted-creation](bug-up-interrupted-creation.md),
[up-interrupted-store-creation](bug-up-interrupted-store-creation.md), [up-seeds-only-panic](bug-up-seeds-only-panic.md),
[upgrade-after-revert](bug-upgrade-after-revert.md), [upgrade-needs-more-space](bug-upgrade-needs-more-space.md),
[usage-error-prints-value](bug-usage-error-prints-value.md), [valid-store-urls-refused](bug-valid-store-urls-refused.md),
[vanished-shard-cached-as-absent](bug-vanished-shard-cached-as-absent.md), [vanished-shard-truncates-export](bug-vanished-shard-truncates-export.md),
[version-not-advanced](bug-version-not-advanced.md), [very-slow-disks-fail-some-calls](bug-very-slow-disks-fail-some-calls.md),
[wait-stoppable-counts-full-disk](bug-wait-stoppable-counts-full-disk.md), [wait-stoppable-cut-link](bug-wait-stoppable-cut-link.md),
[waiting-move-blocks-rebuilds](bug-waiting-move-blocks-rebuilds.md), [wide-read-exceeds-memory-limit](bug-wide-read-exceeds-memory-limit.md),
[wide-read-is-refused](bug-wide-read-is-refused.md), [wide-read-starves](bug-wide-read-starves.md).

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
| [Simulation](../docs/simulation.md) | 1,000,000 seeds with no violation | 0 violations at bbd341e, and in 594,799 seeds at 2ce9942 | Met at the first commit |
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
| [Simulation](../docs/simulation.md) | 1,000,000 seeds with no violation | 0 violations; 238 of 238 mutations detected | Met |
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
