# Review and history check of five replicas, feeds and the changes beside them

A model that wrote none of the reviewed changes did this work, on four cores of a shared host with a load average of 60 to 110. Each run ran once.

## Findings

| Finding | State |
|---|---|
| [A read saw one field of a later transaction](bug-split-write-is-read-early.md). Found by reading. | Fixed in 59c19485 |
| The audit took the refusal of a watch before a finalization for a violation, so it could not check a rolling upgrade. | Fixed in ce5555e1 |
| A stream over HTTP/JSON ignores `Connect-Timeout-Ms`. | The manual now says so. |
| An agent node once [exited without a message](watches.md) during `pause-in-turn` on etcd. | Not reproduced in 14 further faults of that kind. Each exit that the program chooses prints its cause, so a signal is likely. |

## Review

Each argument was read against its code. "Sound" means that no counterexample was found.

| Change | Verdict, and the counterexamples tried |
|---|---|
| [Five replicas](five-replicas.md), F1 to F8 | Sound. Two voters that recover at once are covered by the incarnations in their reports. Survivors that have missed a change to three cannot call a loss of two lossless, since that change needs one of them. Two old disks are tolerated only once a change to five has ended. |
| [C12](embedded-begin.md) | Sound. A status that is evicted while its Prepare waits only changes `is_begun`, which guarantees nothing. |
| The undo log, and shared refreshes of ReadAts | One wrong answer, above. The rest is sound. |
| [Commit bounds and overlapping queries](overlapping-queries.md) | Sound. A bound from a recreated record is used only after a later ownership check. |
| [Feeds](change-feed.md), F1 to F10, and copies within a Raft entry | Sound. G4 and G9 copy the operations that an entry shares. A relaxed scan includes all that preceded the takeover. A feed's entry in the unresolved list protects no recreated version, which has no mark. |
| [L4](partial-items.md) | Sound, also beside pins, a put that replaces a partial item, and pages. |
| [S12](parallel-restore.md) | Sound. A late process can neither close an opened shard nor store an item in it. |
| [The send window](bug-queued-entries-cause-election.md) and [batches of appends](lazy-follower-batches.md) | Sound. Both only delay or drop appends, and a restart of the peer discards both. |
| [Link quality](link-quality.md), with its earlier elections; [quiescent shards](quiescent-shards.md) | Sound, because no read relies on a lease. A lease would make both unsafe. |
| [Zeroed segments](zeroed-log-segments.md) | Sound. A crash leaves what it leaves of a recycled segment, and 0.4.0 ignores the file. |
| [Paced admission](paced-admission.md), [the memory pool](memory-pool.md), and the resumption of parked commits | They change when work starts or is refused, and no rule. I read their parts in the protocol and the store, not those in the coordinator. |
| [Closures in TypeScript](typescript-closures.md) | Sound by reading. Each read and the commit carry all earlier conditions, and a run is repeated only after a final abort. |
| f2b2a5f6, cbed5531 and e499920d | They change no rule. The new wait of a resumed call ends at its deadline. |
| [The argument of the frame gaps](reordered-replication.md), and 99892cc3 | Correct. |
| `coordinator/watchwire.go` | 20 requests with `curl` had no wrong reply: JSON and Connect with and without gzip, and malformed ones of those and of gRPC. |
| [Changed tests](test-changes-0.5.md) | No limit, timing, workload or seed of a fault test was loosened. The restore's new test fails with a bound of 5 minutes. The audit's watches now exclude only the time in which the audit itself blocks them. |
| `TestWriteQueuesFitInTheBudgetOfA512MiBNode` | As strict. Its limit of half the budget leaves room for the 16 MiB of the log tail that it omits. |
| `TestSlowUploadsOfManyConnectionsLeaveCapacityForOthers` | Weaker than its former expected failure: it commits only after the resets, so it allows a refusal before them. |

## New promises

| Promise | Check |
|---|---|
| Each snapshot of a watch is a read, none goes back, and a watch does not stay stale. | Every audit |
| A feed has each committed transaction once, whole and in causal order, from its creation or from a snapshot. | `audit --feed`; Feeds |
| A cursor expires instead of skipping a transaction. | Feeds; Power |
| Five replicas serve without a zone, also across restarts, and tolerate two empty or old disks. | Five; Zones |
| The count changes under load. Without `--discard-writes`, `accept-loss` keeps every write or refuses. | Count; Zones; Power |
| A shared restore equals its backup, and no delayed CAS brings a deleted item back. | Restore; `audit --snapshots` |

## Runs

[The previous audit](audit-of-0.5.md#runs) defines Audit, Disks, Overlap, PostgreSQL, etcd, Bench and Mixed. All but Disks, Bench and Mixed now have `--feed`.

| Kind | Faults |
|---|---|
| Five | The audit's default faults with `--replica-count 5 --storage-nodes 6`. "Five overlap" has `--overlap`, eight nodes and no feed. |
| Count | `--storage-nodes 6 --faults replica-count,old-majority,long-outage,wipe` |
| Relays | Nine nodes with `relay_min_nodes: 1, relay_start_rate: 1`, and the faults of PostgreSQL, `wipe` and `old-copy`. "Paced" has three nodes and `admission_start_rate: 1`. |
| Zones | Five replicas on six nodes. A zone is killed, paused or cut off, and returns with empty or old disks. The other four reboot meanwhile, two with old disks. The count changes to three and back while a zone is killed. |
| Zones of 15 | Those faults on 15 nodes, with the thresholds of relays and admission at 1. It did not count relayed messages. |
| No rollback | Six nodes with `--assume-no-disk-rollback`, under Power's faults without `accept-loss`, killed or paused zones and changes of the count. Every shard served within 2.8 s of a power loss, five times. |
| Power | The cluster of Zones. All nodes are killed after one has lagged, also during a change of the count. One or two stay away until after `accept-loss`. |
| Feeds | Four feeds are created, read and deleted repeatedly, beside 12 numbered writers, purges, kills, pauses, a cut-off shard and message faults. |
| Wide | Commits and reads of 24 lists of 60,000 members with `GOMEMLIMIT=384MiB` and the same faults, compared with a model. |
| Restore | Four processes with overlapping ranges restore 30,000 items into five replicas, under kills, pauses, and messages that are duplicated or up to 3 s late. 6,000 are deleted at once, and all nodes restart 12 s later. |

The counts are checked calls, including those that failed. For Bench and Feeds they are transactions.

| Commit | Kind, seed: count |
|---|---|
| 06b8bfba | Audit, 201: 63,142. Relays, 202: 54,582. PostgreSQL, 203: 58,160. Bench, 204: 125,124. Five, 101: 42,495. etcd, 102: 47,678. Count, 103: 40,965. Overlap, 104: 64,348. Five overlap, 105: 61,086. |
| 0af23961 | Zones, 1: 43,507. Power, 2: 19,353. Feeds, 1: 40,266. Wide, 2: 380 reads and 171 commits. |
| 403f1099 | Mixed, 5: 70,007 |
| 1adb1a20 | Disks, 301: 93,930. Five, 302: 22,496. |
| ce5555e1, with `-race` | Paced, 401: 12,232 |
| 1cec050a | etcd with only `pause-in-turn`, 501: 103,139. Bench at 5,000/s, 511: 112,302. Bench with five replicas, 512: 36,083. |
| 681ae330 | Restore, 2 and 3: all 24,000 items equal. Audit, 601: 74,031. Relays, 602: 65,052. Feeds with a limit of 3,000 bytes on one feed, 3: 114,195, and 30 expired cursors. |
| 4a7d67cf | Zones of 15, 7: 81,523. No rollback, 8: 65,480. Mixed, 6: 90,579. |
| f2b2a5f6, with `-race` | Count, 701: 19,888 |
| **7f834b04, the last pass** | Five, 801: 20,152. Overlap, 802: 40,841. etcd, 803: 43,637. Bench, 804: 103,147. Audit, 811: 29,618. Relays, 812: 35,961. PostgreSQL, 813: 54,230. Count, 814: 70,822. Disks, 821: 65,772. Zones of 15, 9: 32,057. Mixed, 7: 61,081. Feeds, 4: 33,013. Wide, 5: 141 reads. Restore, 4: equal. |

Three runs reported violations, none of them of the product:

- Five, 101 had one `stale-watch`, at the end of the audit's own pause of about 35 s. 0af23961 had fixed that independently.
- Power, 2 had 11 `feed-expiry`. That is the documented effect of `accept-loss`, which the audit had not run itself.
- Mixed, 5 had the 255 refused watches of the second finding.

With 60 idle shards of three or five replicas, a read of all took 0.1 to 0.2 s after a node was killed, 0.7 s after it was paused, and at most 1.7 s after a cut in one direction.
9,000 seeds of the simulation passed with every undo log indexed. That does not show that they reach a split version.

Under `bench --faults all` at 1,500/s for 45 s, the seeds 71 to 73 failed 14.6, 6.6 and 5.0% of the calls with 0.4.0, and 10.8, 2.3 and 7.4% with 681ae330, in alternating runs.

Not checked: more than 15 nodes, faults of an outside store's server, wrong clocks, and power losses that discard unsynced writes, which the zeroed segments would need.
