# Review and history check of continuous backups, references and the changes beside them

A model that wrote none of the reviewed changes did this work, on four cores of a shared host. Each run ran once.

## Gaps of the previous check

[That check](review-of-five-replicas-and-feeds.md) left these open. The runs are of 84f3c8b3, and none had a violation.

| Gap | Method | Result |
|---|---|---|
| Power losses, with zeroed segments and asynchronous writes | The audit on three nodes. Each had ext4 on a loop device, whose file a FUSE server kept with a write cache. A power loss reverted 10, 50 or 100% of the unflushed sectors, at one instant on one or all disks. One node had often lagged. | 31 losses, 188,423 calls, and no report of corruption. A build without `O_DSYNC` lost its majority at the first one. |
| Faults of etcd | The audit with a feed, on three members. One, two or all are killed, also with the agents, or they are paused in turn. An agent is often paused meanwhile. | 11 faults, 23,793 calls. No agent exited. Service resumed within 20 s, at a high host load. |
| Faults of PostgreSQL | The same on a primary and a synchronous standby: crashes and pauses of the primary, crashes of the standby, terminated sessions, and promotions, also beside a primary that resumes. | 18 faults, 26,308 calls |
| A random simulation of restores (S12) | The new profile `restores` | 33,000 seeds |
| The undo log's index | The new profile `long-history` | 1,500 seeds. Seed 4 detects `R3.indexOmitsWhole`. They split no version. |
| The sockets, relays, borrowed cycles, shedding, upload rates and memory pool since 8b23ec4e | Read | No defect found. A descriptor outlives its task, and each queued call gets one result. |
| Wrong clocks | Only the simulation has them. No process has a setting for its clock. | Still not checked on real processes since 0.4.0 |

Within 4,000 seeds, `restores` detects the mutations `S12.blankFirst`, `S12.closed`, `S12.keepItem` and `S8.stored`. It misses `S12.check`, `S12.sameRecord`, `S12.ceiling`,
`S12.validUntil` and three of S8, which only the scripted tests detect.

## Review

Each argument was read against its code. "Sound" means that no counterexample was found.

| Change | Verdict, and the counterexamples tried |
|---|---|
| [References](referenced-keys.md), R8 | Sound, also after a restart for an old snapshot, and beside buffered writes. The error for an invalid reference quoted a field's name, from a state of the index that the conditions may not permit. So did the errors for a referenced key that was blocked, too large or denied. Both are fixed: the first has no name, and the others only the prefix. |
| [Omitted values](bug-whole-items-exceed-load-budget.md), L4 | Sound, also if a put, a spill or a reload comes between the second read of a record and its use. Every fold marks its key as dirty. |
| The session token in R8 | **I missed this bug**, which its author then found: a closure that followed an index twice missed its session's write. The fix is sound. |
| L5 | It only lengthens timeouts, by a mechanism that existed. |
| [Immediate elections, and io_uring](immediate-elections.md) | Sound. A pre-vote changes no state, and the lock precedes the replay. After a kill, the ring keeps the file system busy for a moment. |
| [Continuous backup](continuous-backup.md), B1 to B8 | Sound within the fault model, also with two leaders, and a loss between a probe and its barrier. After all disks had been put back from copies, a restarted backup published a mix of both histories. |
| [Service credentials](service-credentials.md), A1 to A5 | Sound. A denial of a delegated attempt asks for its abort, and a revocation then leaves the outcome unknown. A feed's ID admits only the actions of its pins. |
| [Installed rounds](bug-slow-rebuild-never-ends.md) | Sound, also if the log advances between two rounds, or the first is one chunk. |
| [Key scans](key-scan.md), S13 | Sound. A record that a late CAS recreates has only a version, so a read decides it. |
| The detection of such copies | Sound. The same steps then gave a gap and a new base. |
| [Trims of newer runs](bug-larger-overwrite-set-fills-disk.md) | Sound. An incremental snapshot that includes a run includes all newer ones. |
| The [lost completion](bug-ring-completion-lost.md) of io_uring | **I missed this hang** in the review above. The fix is sound. |
| [Descending pages](descending-pages.md) | Sound. A later write of the page raises even a version that omits other names. |
| [Segments as deltas](feed-segment-deltas.md) | Sound, also for a source that the same entry writes, or that a follower has only as a patch. |
| [Handovers, guards and relayed queries](many-clients-at-full-load.md) | Sound. A repeated Prepare can now get a shorter guard, but the earlier guard stays. No test sends a leader query from a client through a relay to a node. |
| [Idle agents](quiescent-shards.md#idle-agents), [slow reads](bug-slow-reads-keep-leader.md), and the rates of a catch-up | They change no rule. |
| [A returning zone](bug-returning-zone-declares-nodes-dead.md), the list of proposed records, early copies, relays under loss, busy indexes, the schedule of trims, stalls on all disks, and the new types of a replica | They change no rule. |

All 100 mutations that were added up to d3d5540f are detected.

### Changed tests

The rows of [test-changes-0.5.md](test-changes-0.5.md) from the omitted values on are as strict as before, or went with their mechanism. These need a remark:

| Test | Verdict |
|---|---|
| `TestRebuildEndsOnALinkThatIsSlowerThanTheWrites` | It writes for half as long again, and a copy of one round satisfies it. The replica still cannot vote. |
| The oracle of the store's simulation | As strict. It exempts only replicas of a superseded history, and still checks their answers. |
| `TestLeaderStaysIfAllDisksHaveSlowReads` | **Weaker** after 4fba384c, which removed a case that failed: reads of 900 ms with 8 loaders caused 148 elections. b0e0b0fb fixed that, and restored the case with a limit of three. |
| The profile `references` | After a closure has followed an index, the oracle accepts any later key from its snapshot. Only a scripted test covers the session token there. |

## New promises

| Promise | Check |
|---|---|
| An index and its referenced keys are one snapshot with the conditions, also in descending pages and on nodes of 0.4.0. | References |
| A scan returns each lasting key once, and none that is uncommitted or was deleted before it. | References |
| Wide requests fit a small node, and keep each value. | Values |
| A restore point is one snapshot under P1 to P7, has no later commit, and is at most 60 s old. A restore equals it. | Backup |
| After an accepted loss, the next point has a new base. A missing log is an error. | Single steps with the commands |
| A credential reads and writes only its prefixes, through the commands, `Read`, `Commit`, `Execute`, `Watch` and `ScanChanges`. | Single steps |
| No node serves a revoked credential, also one that was down or paused, or has an old disk. | 56 revocations, and no read succeeded. |
| Before the finalization, scans, credentials and continuous backups are refused, and name the command. | Single steps |

A revoked certificate's read that starts during a restart of all nodes can end with a timeout instead of a denial: in 10 of 40 restarts.

## Runs

The [previous](review-of-five-replicas-and-feeds.md#runs) [checks](audit-of-0.5.md#runs) define most kinds. Power, etcd and PostgreSQL are those of the first table.

| Kind | Workload and faults |
|---|---|
| References | Five boards of 6 to 2,400 cards. One writer each removes the member, and edits and replaces cards, in new sessions. Each read and scan must equal a step between its start and end. Kills, pauses, a cut-off shard and message faults. |
| Values | 110 values of 700 KB on one shard, with `GOMEMLIMIT=384MiB` and those faults. Each commit writes all. |
| Backup | Two processes publish a point per second, with a base every 12 s and a retention of 30 s. Nodes are killed, paused or erased. The processes are killed, paused or doubled, and SeaweedFS is paused. Random points are compared with the history of eight writers. |

The counts are checked calls. Those of the audit include calls that failed. For Bench and Feeds they are transactions, and for Backup points. No run had a violation.

| Commit | Kind: count |
|---|---|
| 013d4b46 | References: 39,336, and on nodes of 0.4.0: 32,274 |
| 16d735c2 | Values: 821 |
| f6caa757 | Disks: 118,915. Power: 92,691. |
| f1657b8a | Backup in a directory: 82, and on SeaweedFS: 70 |
| 09791777 | Audit: 31,465. Five: 19,776. Overlap: 32,501. Relays: 22,509. Count: 33,333. Zones of 15: 17,935. Mixed: 59,763. Power: 24,206. etcd: 14,797. PostgreSQL: 17,717. Bench: 90,186. References: 9,479. Backup: 48. |
| b3c732aa | Disks with a feed: 61,631. Feeds: 77,403. References: 12,050. Backup: 59. |
| d797ad12 | Audit: 43,996. Relays: 41,790. |
| 2b5c2102 | Audit: 37,531. Five: 21,942. Overlap: 43,658. Relays: 29,073. Count: 87,242. Zones of 15: 20,177. Mixed: 48,298. Power: 28,155. etcd: 18,387. PostgreSQL: 21,776. Bench: 94,528. References: 11,479. Backup: 48. |
| 4244c1c5 | Audit with `-race`: 17,611. Values on three shards: 1,553. |
| **c98cda03, the last pass** | Audit: 37,584. Five: 24,671. Overlap: 33,811. Relays: 32,021. Zones of 15: 16,205. Mixed: 54,967. Power: 22,810. etcd: 25,951. PostgreSQL: 15,309. Bench: 79,679. References: 7,669. Backup: 39. |

At d3d5540f, 40,000 new seeds of the simulation passed, and 28,000 of the profiles `references`, `descending-pages`, `feeds` and `restores`.

| Planted anomaly | Result |
|---|---|
| `--faults restore-all` | 347 violations in 12,512 calls |
| References, with the access list checked in an earlier read | 36 violations in 2,942 reads |
| Backup, with one key of another point, a later state, or an earlier one | Each was reported, in every run. |

Not checked: more than 15 nodes, wrong clocks on real processes, AWS itself, a backup of an outside store, the new calls of the TypeScript client, and a rebuild in several rounds on real processes.
