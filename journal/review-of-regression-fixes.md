# Review of the fixes of regressions

A model that wrote none of it read these changes, and tested them on unchanged processes at 2e665879. It repeated some runs at 30ac062b. The host was overloaded, so no rate here is a measurement.

| Change | Verdict |
|---|---|
| Disk claims and durable records (9caaede5, ffd5abf9) | Safe. One case of needless waiting with mixed releases remains. |
| Barriers and delegation, F11 and F14 (98e67438, 2e665879) | Safe. |
| The present, F12 (f6d962be, 935e0df5, 6a7f5ea5) | An estimate, not a guarantee. One gap was found, and is narrowed. The manual understates how early a scan can start. |
| Witness of a running consumer, F13 (f6d962be) | No false expiry. The real run did not reach its refusal. |
| Unknown commits in tokens (ef757b33, 17463593) | Safe. |
| Deletions in a full etcd (babf5fd3) | No fault found. |
| Replaced streams, W7 (afccea35, 056dbe10) | Safe. |

## Recovery

- The known commit counts only in the replica's history and generation. A quorum of those voters has synced it, so no quorum of current copies lacks it. The rule only halts.
- A passive write precedes every vote, acknowledgment and confirmed claim: `adoptFloor` and `storeClaim` set `mayAcknowledge` before their writes. A deletion is never passive.
- A late claim discards the earlier reports. A report of 0.5.0 must reach the later of the two trusted positions.

Nodes were stopped at different times under checked load, and most directories were copied with `cp -a`, on three and five nodes, with and without the setting, and with 0.5.0 among them.
53 rounds had 278 stops, 234 copies and 221 simulated reboots, with no halt and no wrong value. The reproductions of the former machine and of the copies of killed nodes pass.
So do scenarios with a wrong directory, deleted records, and drains. A power loss here was a kill with the runtime directory erased; no unsynced write was dropped.

**Open.** With the setting, a node that was rebuilt, reverted to 0.5.0 and upgraded again can wait for all voters after a power loss, if its only peer runs 0.5.0 (4 of 7 runs, one shard, no loss).
The likely cause, by reading, is an outdated disk ID in the configuration, since a leader of 0.5.0 publishes no claim.

## Feeds

The schedule affects only progress. A delegate uses a new barrier ID for each run, starts it after the consumer's request, and passes on the consumer's clock. Each shard still checks the opening timestamp and its ownership.
So the argument of F11 holds for any runner. 0.5.0 clears the list of past owners, which therefore has no gaps that would expire a valid cursor.

Five runs had about 62,000 commits and 28 consumers, on the bundled store and etcd, three of them at round trips of 80 or 120 ms. They had kills, pauses, partitions and exchanges of releases.
No transaction was missing or repeated, and no unit broke real-time order in the three runs without 0.5.0. No consumer reported an error.
A consumer that was suspended from before a copy continued after the rollback to it. One from after the copy got no new transaction, because its client refused the old disks before F13 applied.

- A scan from the present that waited through rolling restarts omitted a commit from after its call, in 4 of 13 trials. With the larger margin it was 0 of 12, and scans had commits from up to 40 s before their call.
- Without a fault, TypeScript omitted 1 of 8 commits that followed the call at once. That is the listed limit, and the advice to await the first batch is necessary.
- Without a fault, a loop that began 0.7 s after its call, or after a snapshot or an export, had a commit from before the call in 32 of 32 trials. The manual names only failovers and late answers, and says "just before".

## Tokens

A committed ID leaves only after its timestamp is merged, and an unanswered one remains. A separate session asks, so the query is no report of an abort.
A snapshot's token can now be later than its items. TypeScript compares that timestamp with its session's, but sends no unknown commit in a watch, so it is unaffected. It must not begin to send them.

1,830 removals ended unknown, and their tokens passed through 1,837 reads and 3,555 snapshots, with 24 faults. 911 posts committed after their removal, and 622 failed after its abort.
297 committed after an interruption had reported the abort, so a caller that replaces its token must handle that interruption. None was out of order. Expired IDs were checked by reading only.

## A full etcd

The headroom only selects what is deleted, and a deletion still expires the cursor. Both reproductions pass: the small feed keeps its 20 changes, and the backup completes.
In the first, 87 of 1,800 commits failed. A load of 2,565 commits on a full etcd, with 13 faults, 39 feed snapshots and 11 exports, had no violation.

## TypeScript watches

A replaced stream is closed only at a snapshot or a report, and delivers nothing after that. Its tokens and snapshots are ignored.
40 watches with fast and slow loops ran on connections with an age of 2 s, while a coordinator was isolated, paused, stopped and killed. In 6,244 snapshots none went backward or lacked its session's write.
The longest unreported staleness was 8.8 s. Without faults, 3,317 snapshots had no interruption.

## Released tests

These changes remove or alter lines in three files of 398f0573 that have checks, besides imports.

| File | Verdict |
|---|---|
| `externalstore/acceptloss_test.go` | It permits "(unit continues)" after the first of two lines. Values, order and the end of the last unit are still required. As strict in substance. |
| `agent/lowspace_test.go` | The edited test is newer than the release, and keeps its assertions. |
| `simulation/feed_consumer.go` | The edit excludes the witness's probes from the start's probe times, which keeps the check of skipped commits as strict as before it. |

Against 398f0573, one check in the last file is weaker through an earlier change: a start at the present must omit earlier commits only if all probes are prompt, and only its first transaction is checked. That follows the changed promise.
The tests of the packages `recovery`, `feed`, `agent` and `writer` pass.
