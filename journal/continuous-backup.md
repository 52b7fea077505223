# Continuous backup

The rules are [B1 to B10](../docs/internals/protocol/continuous-backup.md).

## Problem

Backups were always full, uncompressed and to a file system. For 20 TB one takes about 4.8 hours (calculated), so a bad deployment lost up to a day.
The targets: a restore point at most 60 s old, each one snapshot under P1 to P7, any number of processes, and at most 20% of the throughput of `boards`.

## Options

Only the chosen ones were built. The others were rejected by argument.

| Question | Option | Assessment |
|---|---|---|
| Which timestamps are points | Any commitTs | The feed has no real-time order, so such a state can have B and lack an A that was acknowledged before B's submission (P7). |
| | **Barriers** | A short pause of commits per point. The pin also lets the ID scan of S9 run unchanged. |
| Retried IDs | Digests in the feed | A Prepare has no digest, and aborted IDs are in no feed. |
| | Expire all IDs up to 10 minutes ahead | Refuses the IDs of UUID libraries for that time, as backups of format 1 do. |
| | **S9 at each mark** | The same promise as a full backup. With correct clocks the list is almost empty. A client whose clock is 10 minutes ahead has its last 10 minutes of IDs copied each time. |
| Reading the feed | The library's consumer | It merges all shards by commitTs, which a backup would have to undo, and polls each shard ten times per second. |
| | **Pages of each shard, once per interval** | No merge and no polling. Memory does not depend on the length of an interval. |
| Files | One per shard and interval | 8.6 million objects a day with 2,000 shards. |
| | **One per process and interval, with an index** | A restore reads the blocks of its shards by ranges. |
| Applying the changes | Commit them after the base | A transaction per write, on a closed cluster, and no `export --from-backup`. |
| | **Merge them into the base while it is read** | The loader and the export see only items. It needs an external sort, since a day of one shard can exceed the memory. |
| Coordination | Items in the cluster | They would be in the feed, and be lost with the cluster. |
| | **Objects that are created once** | Every task derives its state from a listing, so recovery is the normal start. |

A point is a separate object, and not inferred from the logs. Otherwise a lost log of the last interval would look like one that is not yet written, and a restore would silently use an earlier point.

## Safety argument

Let point N name base B, and let S(i) be the timestamp of mark i.

1. **The state at S(N) is a snapshot under P1 to P7.** Mark N is stored only after every shard has confirmed that its barrier held, exactly as for a full backup (V6).
   The later steps of a full backup, AWAIT_OUTCOMES and RENEW, only protect the reading of items, which a plain mark does not do.
2. **It has no commit that was submitted after its time.** That time is read from the replies to ADVANCE, after which every status shard issues only higher timestamps. This alone relies on a clock, and only for the label.
3. **The base is the state at S(B)**, by S1 to S6. It includes the progress items.
4. **A shard's logs have exactly its writes in (S(B), S(N)].** The feed has all keys, and started before the manifest was stored, so below every mark. Pages are contiguous, and complete up to their end (F5, F6).
   A trimmed page fails (F7). Each log records its interval under a checksum, and the reader requires the intervals to be contiguous. So the argument does not rely on the store's conditional writes.
5. **No loss lies in between.** Mark i − 1 has each shard's history ID from before its barrier, and log i compares a reply from after barrier i with it. History IDs never return.
   The scans of the base are compared too, since they can run hours after the logs that follow it.
   B10 adds [the losses of other shards](bug-restore-point-before-accepted-loss-is-partial.md), and [a return to old disks](bug-continuous-backup-misses-commits-after-rollback.md).
6. **Replay gives the agents' state.** It uses their function for operations, in the order of commitTs, which is the serial order (P6). commitTs is unique, so a repeated write is recognized.
7. **No retry applies twice.** S9 holds for any pinned timestamp, and mark N has its list and bound. Those of the base are not needed: an ID above the mark's bound still had its status record.
8. **Retention breaks no remaining point.** Points are deleted first, and nothing at or above the lowest remaining base. The latest point is never deleted, so the base that the leader extends is kept.
   A base is deleted early only after the outcome "abandoned", which excludes the outcome that any point needs.

**A stopped backup.** A barrier ends by itself after at most 1 s (V6). The feed is trimmed without regard to readers. A pin is renewed only by the process that copies its shard, and no base starts while a process is missing.

## What was easy to miss

- A full backup omits the progress item of an import. With logs, a later write of one field would recreate a part of it, which no longer looks like a progress item. Bases therefore keep it.
- The first design created a missing feed again. After a disaster, a supervised process would then have backed up the new, empty cluster as the latest point, and its retention would have deleted the real ones.
- `node purge` trims feeds after 10 s, so with points every 20 s most purges would have caused a gap, and hours without a point. It now waits a minute if the feed `backup` exists. That is why the feed's name is fixed.
- Each barrier moves the clocks ahead by about 0.25 s, or 2 hours in a week. That exceeds the margin of 1 hour by which a restore estimates the source's clock (S7), so the estimate now counts the age one and a half times.
- After an outage of an hour, one log of 2,000 shards would exceed the 80 GB of an S3 object, and each failure would repeat all of it. An interval of over a minute therefore gets one log per 32 shards.
- A test that restarts the leader at every step found that it loaded an abandoned base as unfinished, and so never started the next one.

## Measurements

[Segments as deltas](feed-segment-deltas.md) has the cost for `boards`, and [the parallel restore](parallel-restore.md#measurements) a restore of 10.6 GB. These are from three nodes on four busy cores:

| Quantity | Result |
|---|---|
| Age of the latest point, with the defaults, 300 shards and 200 transactions/s for 75 s | 3 to 22 s. All five points equalled the history. |
| Size of the logs of `boards` | 385 MB for 114,000 commits and a preload of 13 MB: 3.3 KB per commit |
| CPU time of the backup process | 11 to 14 core-seconds per GB of logs, half of it compression |
| CPU time of replaying those logs, with sorted runs on the disk | 20 to 22 core-seconds per GB |

At 150,000 commits/s, the logs of a day are thus twice as large as 20 TB of items. I had assumed that they would be a fraction of the base.

## Review

A review by a model found no fault within the fault model: 152 points under kills, pauses, wiped disks and two leaders equalled the history. It found two hazards.

- If all data directories are put back from copies, no history ID changes. The backup continued its logs, and published states that never existed: the lost writes plus the new ones.
  A clock cannot reveal that, since it soon passes the last mark. Each log now names the latest commitTs of each shard, and the next one looks it up in the feed, with one more request per shard.
  This is best effort. It misses lost commits that no log has, as in a gap, and a return while one shard's pages are being read.
- `restore` with the configuration of the live cluster advised `feed delete`, which would end its backup. It now reports the items first.

## Object storage

`objectstore.Store` has only whole objects that are created once, ranged reads, listing and deletion. Full backups moved to it too: their rename of `incomplete.json` became a creation and a deletion.
The library is aws-sdk-go-v2. Reading its source showed three things that it leaves to the caller:

- It does not continue a response whose connection breaks. The reader repeats the request from its offset, with the first response's ETag.
- A conditional write whose response is lost is repeated, and then fails against its own object. Each upload has a random ID in its metadata, and checks that after an error.
- A writer's error that is `io.EOF` would complete a truncated object, so the pipe is closed with another error.

SeaweedFS 4.18 honors `If-None-Match`, also for multipart uploads, but delays each concurrent writer of one key by 1 to 8 s. The first test, with 160 such writers, timed out.
No test has run against AWS.
