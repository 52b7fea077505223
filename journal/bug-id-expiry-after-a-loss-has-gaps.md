# The expiry of IDs after an accepted loss has gaps

State: fixed.

0.5.0 has no such expiry at all. Found by the model that wrote [the expiry](bug-lost-id-settles-as-committed.md), and by [its reviewer](review-of-id-expiry-after-a-loss.md).

| Case | Effect | Cause |
|---|---|---|
| A call arrives after a shard has resumed, and before the command has succeeded. | An earlier ID can settle wrongly, or commit twice. Only read. | The expiry is the command's last step. |
| An ID is ahead of the cluster time at the expiry, and its status record is lost. | It settles as aborted: 14 of 30 IDs that were 60 s ahead, 3 of them with intact writes. | Without its record, nothing shows that it was used before the loss. |
| Such an ID's writes are lost, and a backup from while it is still ahead is restored. | It settles as committed again: 7 of 7, and 6 of 6. | The backup carries no lossTs. |

## Fix

[S14](../docs/internals/protocol/snapshots.md) has two more rules, and the command has three phases: it reads all shards, expires the IDs on all, and then opens the resumed ones.

- **A resumed shard is closed.** Its Raft configuration or its lease names the loss, so no agent serves it before the shard record names that loss too.
- **Shards bound future IDs.** A Begin or Prepare whose ID is over 1 s ahead waits until the shard record has a time above it. The expiry uses the highest bound of all shards, and waits until the cluster time has passed it.

**Safety.** Let the command succeed.

1. A shard that may have lost a status record answers no Begin, Commit or final query before it has the horizon. So no ID commits twice, or settles as aborted, in between.
2. An intact shard may still report a lost commit as committed in between. No client can see the contradiction, because a shard that has lost writes is read only after every shard has the horizon.
3. An ID with a surviving status record or write has begun or prepared on a surviving shard record, whose bound was stored first. It is thus below the horizon, and [the earlier argument](bug-lost-id-settles-as-committed.md) covers it.
4. The horizon is in the past when the shards open, and a closed shard takes no pin. So every later backup has a bound above those IDs, and its restore expires them (S7).

**What no rule can do.** A future ID whose status record and writes are all lost, with every record of a later ID, equals an unused ID. It settles as aborted, which is true of the data, and its retry applies once.

| Rejected option | Reason |
|---|---|
| Expire all IDs up to the tolerance ahead | Every accepted loss would refuse commits for up to 10 minutes. |
| Mark such IDs in backups | It needs a new format, and leaves the lost status record. |
| Let a resumed shard expire its IDs by itself | It cannot know the bounds of other shards, nor when they have the horizon. |

**Cost.** A resumed shard serves about 2 s later, plus the remaining lead of any future ID, which is at most 10 minutes. While another shard is down, it opens after the command's timeout of a minute.
If the command is killed, or is that of 0.5.0 with `--store`, the shard stays closed. `status` then names the remedy. A client whose IDs are over 1 s ahead waits for one write per shard every 5 s. Other calls take one more comparison.
`bench --workload boards --rate 20000`, 10 s, alternating, gave 2,112, 2,084 and 1,820 transactions/s per core before, and 2,050, 1,850 and 1,772 after. Both series fell as the host got busier, so a small cost is not excluded.

**Limits.** If the command fails for a shard, that shard can answer as before until the command is repeated. A shard record that 0.5.0 has last written has no bound, and counts as open.

**Tests.** `TestResumedShardIsClosedUntilIDsHaveExpired` and `TestFutureIDsExpireWithALossAndAfterARestore` on node processes, each of which committed an ID twice before the fix, and the detectors of the mutations `S14.*`.
Tests that resume shards through `admin.Client` and then use them now run the expiry too.
