# Limits that other entries record

State: open.

A model reading the journal of 0.5.0 collected these remainders of fixed bugs and limits of designs, which the known issues omitted. It ran nothing, and none was examined again in 0.5.1.
The last column says whether the source observed the effect (confirmed), derived it from the design (stated or calculated), or guessed it (suspected). The sources have the causes.

| Trigger | Effect | Source | Evidence |
|---|---|---|---|
| Many watches during a node's restart, or large snapshots. | 100,000 watches reached 1,637 MiB. Up to 256 large snapshots are outside the coordinator's budget. Registrations are limited per shard, not per node. | [watches](watches.md) | Growth confirmed; crash suspected |
| The thread that submitted an io_uring write then runs a goroutine that waits for the disk. | The log's completion waits too. | [immediate-elections](immediate-elections.md) | Suspected |
| `accept-loss` on nodes with 161 GB. | A shard serves only after a whole copy: about 12 minutes. | [blocking-snapshots](blocking-snapshots.md) | Calculated |
| A zone is down, and one surviving node is very slow. | Half of all calls failed until the zone returned. On starved VMs, a zone's loss failed 31%, and a cut-off shard 4.4% on healthy shards. | [zone-failover](zone-failover.md), [hot-keys-on-42-machines](hot-keys-on-42-machines.md) | Confirmed |
| With `--assume-no-disk-rollback`, a disk is lost while another node is down. | The shard waits, where the default rebuilds. | [assume-no-disk-rollback](assume-no-disk-rollback.md) | Stated |
| A replica's link or disk is slower than the shard's writes. | The shard has two voters for as long as that lasts. A sender without space for one round starts again. | [bug-slow-rebuild-never-ends](bug-slow-rebuild-never-ends.md) | Confirmed |
| A coordinator reaches only some nodes. | `/readyz` passes, so the balancer keeps its callers there. `Execute` streams of other clients than TypeScript never rebalance. | [coordinator-rebalancing](coordinator-rebalancing.md) | Stated |
| Shard 0 is cut off. | No other shard takes over the tickets. In the model, the read p99 rises from about 200 to 900 ms, and 13% of the reads take over two rounds. On real processes, one call on healthy shards failed in each run. | [tickets](tickets.md), [overlapping-queries](overlapping-queries.md) | Confirmed |
| An election in a busy cluster. | Clocks jump by up to 1 s, which aborts guarded and ordered attempts on other shards. Seconds with a takeover had 5,000 to 22,000 retries; only planned handovers were fixed. | [many-clients-at-full-load](many-clients-at-full-load.md), [latency-makes-work](latency-makes-work.md) | Confirmed |
| One key saturates its node. | Calls to the node's other shards are refused until they have moved. During an upgrade, the refusals fall only on clients of 0.5.0. | [node-throttle](node-throttle.md) | Stated |
| A shard is cut off on a loaded host. | The reproduction `locks-held-for-cut-shard` failed in two loaded runs, and passed on quieter cores. | [final-check-of-0.5](final-check-of-0.5.md) | Confirmed twice |
| Eight concurrent reads of 60 MB on small nodes; a commit to hundreds of large values; a commit of 15 MB. | Nearly all such reads are refused. The commits take over 5 s, or several attempts. | [memory-pool](memory-pool.md), [bug-whole-items-exceed-load-budget](bug-whole-items-exceed-load-budget.md), [width](width.md) | Confirmed |
| Large entries on a link below 3 MiB/s, or one that has just slowed. | Heartbeats wait behind 1 MiB. | [bug-queued-entries-cause-election](bug-queued-entries-cause-election.md) | Stated |
| Disk reads just under 50 ms; packet loss only between clients and a zone; a slow node under `--to-zone`. | No leader moves. `status` shows a node with slow reads as `ok`. | [bug-slow-reads-keep-leader](bug-slow-reads-keep-leader.md), [link-quality](link-quality.md), [zone-maintenance](zone-maintenance.md) | Stated |
| A majority starts with clocks ahead, for longer than `id_retention`. | IDs from callers' own clocks are refused until real time reaches idHorizon. | [fault-tests-on-machines](fault-tests-on-machines.md) | Stated |
| A memory snapshot resumes, among restarts and cuts. | Two voters conflict, and wait for an operator: 2 of 1,500 simulated resumes. | [bug-resumed-leader-forks-log](bug-resumed-leader-forks-log.md) | Confirmed |
| A repeated run of `runTransaction` commits nothing. | Its reservations stay until their lease ends. The API cannot release them. | [typescript-closures](typescript-closures.md) | Stated |
| 80 MiB of overwritten keys with 150 MiB free, while a merge is postponed. | A write still found the disk full, with the fix's first version. The final version has no such run. | [bug-larger-overwrite-set-fills-disk](bug-larger-overwrite-set-fills-disk.md) | Confirmed once |
| Uneven disks. | The planner balances counts, and fills a node to its margin. In a mixed cluster, a move to a full node waits for the upgrade. | [space-allocation](space-allocation.md) | Stated |
| A large item is only ever loaded in part. | Its runs accumulate until a whole load or a scan rewrites it. | [partial-items](partial-items.md) | Stated |
| A continuous backup at 300,000 transactions/s. | One day of logs is twice the 20 TB of data. Four times the nodes restore only 2.4 times as fast, for an unknown reason. | [continuous-backup](continuous-backup.md), [parallel-restore](parallel-restore.md) | Calculated; confirmed |
| Large values, a small cache, or a short search for the highest rate. | Values from 512 KiB: 0.86 times the rate. Small cache: a fifth to a half more latency. Rate within the latency limits: 12,369/s against 24,278. 16 clients: 0.87 times. | [final-timing-of-0.5](final-timing-of-0.5.md) | Confirmed, with noise |
| A feed with one consumer. | 16 to 20% of the peak of `boards`, and 27% of `commits`; not measured again since the deltas. A saturated cluster of 2,000 shards fell from 460 to 222/s. | [change-feed](change-feed.md) | Confirmed |
| 1,500 watches of a busy list. | Each gets a snapshot only every 20 s. | [watches](watches.md) | Confirmed |

Six more belong to other entries: [handshakes and deep overloads](bug-overload-becomes-lasting-outage.md), [the heap outside the memory pool](bug-log-tails-exceed-memory.md), [the peak rate](bug-brief-peak-not-held.md),
[a read-modify-write on a hot key](bug-read-modify-write-stalls-hot-key.md), and [a power loss after which a node does not return](bug-two-intact-replicas-wait.md), which also stops shards with five replicas.

No further fix has been tried yet.

**Test.** None shows them.
