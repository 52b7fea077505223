# A damaged end of a log passed as intact, and lost a write

State: fixed.

Found by a model testing the bundled store of 0.5.0, on three processes with `--assume-no-disk-rollback`.

**Effect.** Node 3 is down, and nodes 1 and 2 acknowledge a removal and lose power. The last 154 bytes of node 2's log are zeroed. Nodes 2 and 3 served the removed member, and node 1 then lost the write too.

**Cause.** A replica counted as intact if its log reached the trusted position. Nothing in a log shows that it is complete. [An earlier directory](bug-unmounted-volume-loses-write.md) and [old images](bug-old-images-keep-no-rollback-setting.md) passed for the same reason.

## Options

| Option | Verdict |
|---|---|
| Distrust a log with the remains of a frame | Rejected. Zeros leave no remains, and a power loss under load would stop the shards. |
| Record the synced length now and then | Rejected. It bounds the loss, and does not prevent it. |
| Write the record at the same time as the frame | Rejected. After a power loss the record can be ahead of an intact log, so the intact majority would wait. |
| Trust only the sync record in memory | Safe, but no shard then resumes after a power loss, which is the purpose of the setting. |
| Sync the record to another directory after the log | Chosen. One rule covers all three bugs. |

A log whose last write is zeroed equals one whose power failed before that write. So some second write must precede the acknowledgment, or the setting cannot keep its promise.

## Fix

A replica with a trusted position syncs its sync record to `storage --record-dir` after each log write, and before it acknowledges. It is intact only if its log, term and generation reach a complete record, in memory or there.

**Safety.** Every log write of a shard updates or deletes its durable record before any reply. So a record that exists covers every vote and acknowledgment that this machine has sent since the replica was last complete.
A log that reaches it has lost none of them. A record is complete only if the replica had caught up, or was itself verified. A missing or unreadable record only makes the replica wait for all voters, as by default.
The record is never ahead of a log that has not been damaged, so a power loss causes no wait.

| Clause | Mutation |
|---|---|
| An intact replica needs a record. | `intact.record` |
| The record is complete, and the disk has its term. | `durable.incomplete`, `durable.vote` |
| It is synced, and the later of the two files counts. | `durable.sync`, `durable.latestSlot` |
| A start syncs the file that it loads, which a killed process may not have. A model found this by reading. | `durable.loadedSync` |
| A record that is no longer updated is deleted, or the disk fails. | `durable.deletion`, `durable.outdatedFile` |

**What remains.** Damage to both the latest record file and the last log write looks like a power loss. So does an image of both directories.

## Two more gaps

A model found both by reading. Each lost an acknowledged write in the simulation.

- **A run of 0.5.0 left the record outdated,** so damage to what it had written passed. On three processes, a node was reverted, acknowledged a removal, lost power and that frame, and was upgraded. The member returned in 3 of 3 runs, and in 0 of 3 after the fix.
  A log that is ahead of its record shows nothing, since a power loss leaves that too. But 0.5.0 deletes `state/staging` at each start, so this release keeps an empty file there.
  A start without it revokes the records that the log reaches, durably and before it creates the file. The node then has no proof until its next write, as after its first upgrade.
  This relies on the file system storing that deletion no later than the log segment that 0.5.0 then syncs, as ext4 and XFS do.
- **The record did not cover a peer's disk claim.** A voter lost only that write, and then formed a quorum with the peer's former machine. The metadata and both sync records now count the claims, and a disk with a lower count is unverified.

Neither adds a sync to a write. The mutations are `durable.previousRelease`, `durable.storedRevocation` and `durable.claim`.

## Cost

Without the setting, a node tries to open two files at its start. With it, each log write takes a second sync of 48 bytes per replica, and neither uses asynchronous I/O.

| Three nodes with the setting, `bench --workload commits --rate 1000`, 5 s, alternating | 0.5.0 | Now |
|---|---|---|
| Commit p50, ms | 10.1, 11.0, 11.5 | 12.1, 17.2, 15.0 |
| Commit p99, ms | 53, 53, 85 | 39, 90, 280 |
| Transactions/s per core | 434, 419, 456 | 373, 400, 393 |

All directories were on one virtual disk, and the host had a load of 36 to 60 on 32 cores.

**Upgrade.** The default directory is that of `cluster.yaml`. Where it is read-only, pass `--record-dir`, as the systemd unit now does. Until then, the node waits for all voters after a reboot.
In a cluster of 0.5.0 with the setting, one, two and three upgraded nodes each had three power losses with one node absent, one of them after a rebuild. All nine committed within 1.7 s of the start.

**Tests.** `TestReplicaWithADamagedLogTailIsNotIntact` and the others in its file. `TestSimulationWithoutDiskRollback` had excluded all these faults. It now damages logs, restores data disks and swaps machines, and 240 seeds passed.
