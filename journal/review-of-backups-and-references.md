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
| [References](referenced-keys.md), R8 | Sound, also after a restart for an old snapshot, and beside buffered writes. The error for an invalid reference quoted a field's name from a state that the conditions might not permit. |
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
