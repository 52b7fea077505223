# A sync record that was restored with its disk vouched for it

State: fixed.

Found by a model that compared the code's assumptions with what it checks. `--runtime-dir` is on the data volume. While node 3 is down, a removal commits. Node 1 returns with an earlier `cp -a` of its volume, and node 2 with an empty one.
The shard served, and listed the removed member (2 of 2 runs of the review). With the runtime directory elsewhere, it waited.

**Cause.** A record that matches the log overrides the detection of copied files, and lets two voters restart without the third. Both assume that the record cannot go back in time with the disk, and nothing checked that.

**Fix.** When it loads the records, a node revokes their proof unless all of these hold (`syncrecordorigin.go`). It starts either way.

| Condition | Excludes |
|---|---|
| `statfs` reports tmpfs or ramfs | Any copy or image of a disk |
| The file ends with its own inode number, birth time and boot ID | A copy into memory as a new file |
| Its change time equals its modification time | `cp -a` or `rsync -a --inplace` over the file |
| The data directory is no copy, or is on another file system | A plain `cp -r` over both directories on one tmpfs |

## Safety argument

A record has two uses. That the node once synced its position, or knew its commit index, stays true in any copy. So a revoked record still proves a disk old, which only adds waiting.
That the node has synced *nothing later* needs the latest record. Only `isDiskCurrent` and the override in `markCopiedReplicas` rely on that, and the existing flags `isDetectionOnly` and `isIncomplete` disable them.
For those two the node is then in the state of one that has rebooted, which recovery already handles.

The node saves the flags in the same write that adds the file's new identity, so a second start does not restore the proof. Only a catch-up does.
A paused process still has its records in its own memory, and they replace loaded ones that differ only in the flags.

The identity follows the checksummed part, where 8b23ec4e ignores it, so a node can go back. A file of that release has no identity, and cannot be told from a copy of one. It is revoked once.

## Options

| Option | Verdict |
|---|---|
| Refuse to start, as the review proposed | Stops working installations, and hosts without tmpfs. |
| Keep no records outside memory | Loses the detection of an image when the runtime directory is on another disk. |
| `statfs` alone | Both directories on one tmpfs leak in the same way (1 of 1 runs with 8b23ec4e). |
| Never override the detection of copies | Simplest, but an old copy beside an empty disk would stop a shard whose third log provably has everything. It also leaves the proof for two images. |
| Never vouch on the data directory's file system | Costs clusters on tmpfs the restart of two voters, although nothing was copied. |
| Store the time of each write, and compare the change time | Would see every overwrite, but needs a tolerance: a short one misjudges a preempted thread, and a long one misses a quick restore. |

## What remains

A plain `cp` over the same file in memory leaves no trace, nor does a snapshot of memory. With old disks on two nodes, that is [two-old-voters-serve](bug-two-old-voters-serve.md). With a copy beside a lost disk, it is
[old-disk-and-second-loss](bug-old-disk-and-second-loss.md). `chown` or `chmod` of the file after its last write revokes the proof, which costs only availability.
logind's `RemoveIPC=yes` can delete the default directory, which counts as a reboot. The manual says so.

## Tests

All six cases of `TestRestoredSyncRecordDoesNotConfirmACopy` and `TestRestoredSyncRecordsDoNotProveTwoImagesCurrent` served the old value before the fix. The mutations `origin.*` cover each condition.
A simulated runtime file system has no attributes and counts as memory, so the simulations of upgrades do not see the revocation of an earlier release's file.

On three processes, once each: the reproduction leaks with 8b23ec4e on ext4 and on one tmpfs. Now the shard waits and `status` names the copy, also after `cp -r` over the files on one tmpfs.
