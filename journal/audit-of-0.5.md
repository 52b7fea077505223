# History check and review of recovery, storage and versions after 0.4.0

A model that wrote none of the reviewed changes did this work, on four cores of a shared host with a load average of 40 to 130.
It found no loss and no wrong answer within the fault model. Each run and scenario ran once. [test-changes-0.5.md](test-changes-0.5.md) has its verdicts on changed tests.

## Findings

| Finding | Effect | State |
|---|---|---|
| `status` printed the same before and after an interrupted finalization. A `node add` can interrupt one, which then exits as refused. | With one of three nodes fenced, a revert of the other two stopped every shard until they were upgraded again. | Fixed in 99892cc3: `status` says that no node can go back. |
| A restarted agent node that learned the fence from a lease kept its connections to nodes of 0.4.0, against U4. | Found by reading. Such a node holds no lease, so no wrong answer is known. | Fixed in 99892cc3: the next tick closes them. |
| [An agent of 0.4.0 saves a false halt](bug-old-agent-saves-false-halt.md). | An outage until `accept-loss --store` | Open |

The tests of both fixes failed before them. No second model has reviewed the fixes.

**The silent loss with wrong data directories is no regression.** The case of [the earlier review](review-of-0.5-safety-fixes.md) returned the old value in 2 of 2 runs of 8b23ec4e, and in 2 of 2 of 3275707d.

## Promises

The audit checks P1 to P7 of the [guarantees](../docs/guarantees.md), which contain the five requirements on saved, atomic, causal, repeated and unreachable transactions.
[audit.md](audit.md) maps them and the store's promises to its checks. These are new:

| Promise | Check | Result |
|---|---|---|
| Until the finalization, any node can go back with no loss. Clients of both releases keep all guarantees. | Mixed runs | Held |
| `upgrade finalize` names the old nodes. New features name that command. | Mixed runs | Held |
| No old node takes part beside a finalized one, with any disk. | Mixed runs, and the scenarios below | Held |
| Every shard spans the zones. | Zones of 3, 2 and 2 nodes, each killed in turn | All shards served, and all 40 keys were read. |
| `move-leaders` changes no answer. | Mixed runs. Their other faults hide whether it fails a call. | Held |
| No command discards saved writes without `--discard-writes`. | 5 of 7 nodes, and then all, start in empty directories. | `accept-loss` and `bootstrap` changed nothing. The originals then had all 40 keys. |
| With `--assume-no-disk-rollback`, an intact majority serves within 5 s. | Power runs | 1.5 to 3.1 s, 21 times |
| With it, an empty disk still catches up first. Once it is off, so does an image. | Power runs, beside a lagging replica and a stopped one | Held |
| An asynchronous log write is durable before its acknowledgment. | Power runs from f715712a on | Held |

Not checked: watches, five replicas, more than seven nodes, wrong clocks, and real snapshots of memory.

## Runs

| Kind | Faults |
|---|---|
| Audit | The audit's default faults, with `--bulk-percent 2` |
| Disks | `--faults kill,kill-two,kill-all,pause,wipe,old-copy,corrupt,partition,messages` |
| Overlap | `--overlap --snapshots --storage-nodes 6` |
| PostgreSQL, etcd | `--store` and `--snapshots`, with kills, pauses, partitions and message faults of agents and coordinators. The server had no fault. |
| Bench | `jubilee bench --workload boards --keys 20000 --rate 1000 --faults all` |
| Mixed | The audit with `--config`, on four nodes that 0.4.0 created in uneven zones, with one coordinator of each release. Nodes are killed, paused, cut off, erased or restored, and change their release at each restart. A revert races with the finalization. Then come the same faults, with copies from before it, and `move-leaders`. |
| Power | The audit with `--config`, on three nodes, each with its own ext4 on a loop device. One or all file systems are shut down without a flush, and the sync records are deleted. Often one replica has lagged for 2 s, and another returns late or empty. From 134a30dd on, a disk also fails or fills under a running node. |

No run had a violation. The counts include calls that failed or ended unknown. For Bench they are transactions.

| Commit | Kind, seed: checked calls |
|---|---|
| 3275707d | Audit, 9101: 34,396. Overlap, 9103: 38,292. Bench, 9104: 78,256. PostgreSQL, 9105: 47,395. etcd, 9106: 55,935. |
| d07cd5a4 | Mixed, 2: 100,379 |
| 27443623 | Power with the setting, 1: 54,382 |
| The asynchronous log before its merge | Power, 2: 48,537 |
| 99892cc3 | Disks, 9201: 55,877. Bench, 9202: 72,288. Overlap, 9203: 39,508. Audit, 9204: 25,689. |
| 8df19321 | Mixed, 3: 67,697 |
| 6da30fde, with `DemandPerTicket` 1 and `MaxDelayPercent` 100,000. The ordered commits were not counted. | Disks, 9301: 29,620. Bench, 9302: 60,738. |
| f715712a | Power with the setting, 4: 69,402 |
| 134a30dd | Power, 5: 55,213, and 35,038 in a second run that kept the disk errors of the logs. Audit, 9401: 70,790. Overlap, 9402: 56,452. Bench, 9403: 83,748. |
| **2394d344, the last pass** | Disks, 9511: 19,445. Overlap, 9501: 16,879. Bench, 9502: 54,440. PostgreSQL, 9512: 20,078. etcd, 9513: 22,766. Mixed, 4: 47,004. Power with the setting, 6: 21,241. |

**The checks can fail.**

| Planted anomaly | Result |
|---|---|
| `--faults restore-all` | 153 violations in 4,933 calls |
| A build that does not sync appends, in a power run | After the first power loss, shards stopped because they lacked known commits, and the audit failed. |
| A build without `O_DSYNC` | The device saw 58 flushes beside 1,940 writes, against 2,172 beside 4,334. A loop device loses no cached write, so only this count covers the flush. |

## Review

| Change | Verdict |
|---|---|
| [Finalization](rolling-upgrades.md) | U1 to U6 match the code, apart from the second finding. |
| [`DecideRecovery`](recovery-decision.md), and the move of the detectors | Each old predicate has an equal one for two and three voters, so every detected case stays detected. Only a learner's report of an earlier generation is now ignored. |
| [Zone placement](zone-placement.md), [space](space-allocation.md), [blocking snapshots](blocking-snapshots.md) and [avoided leaders](zone-maintenance.md) | They change which moves and handovers start, and their speed, but no rule for votes or commits. Version 1 of the placement function is unchanged. |
| [No disk rollback](assume-no-disk-rollback.md) | Sound; see the first two notes. Undetected damage can span several small writes in one sector, so the manual now has the plural. |
| [Reordered frames](reordered-replication.md) | The detection of a snapshot precedes the new rule, and is unchanged. See the third note. |
| [Asynchronous log writes](asynchronous-log-writes.md) | The five conditions match the code. Beside two readers of the last page, 19,376 direct and 10,079 buffered writes in random order lost no entry. Sync records are written as before. |
| Five replicas in the store (8df19321) | Unchanged for three. Before a command selects five, the offline export needs the count: it assumes three voters for a configuration that lists none. |

1. A candidate can win before its own term is synced, so an intact replica may have forgotten a term in which it led. It cannot lead that term again, because the intact majority
   includes one of its voters, whose reported term it adopts with the vote spent. The reports are therefore needed even with the setting.
2. An erased learner's old acknowledgments can count: a silent leader may promote it after the reports. They count only in the joint configuration, whose outgoing majority
   has the entries. Leaving it needs a later entry, and thus new acknowledgments.
3. "The network could have delivered that order" ignores causality if the original process has received the answer to the later frame. A leader that resumes within 250 ms could
   fill a gap with other entries. The checksums then apply, as they do when both frames are lost. So the limit is part of the detection.

## Scenarios of the finalization

These used single writes and reads by both executables, and every read was current.

| Scenario | Result |
|---|---|
| The command and all nodes are killed with one, or all three, nodes fenced, or all finalized. | 0.4.0 refused exactly the fenced directories. A repetition succeeded. No kill fell inside the second phase. |
| A paused old node is rebuilt elsewhere, and resumes after the finalization. | The command waited for the rebuild. The node stayed unfenced until its upgrade. |
| `node add` of an old node races with the command, in four timings. | Refused three times. Once the cluster finalized, and the node stayed out of service until its upgrade. |
| `--external-agents`: the storage cluster finalizes first. | The agents keep version 4, and can still go back. |
| An old agent is paused, replaced, and resumed after the finalization. | It halted at its first lease, and exited. The others served. |
