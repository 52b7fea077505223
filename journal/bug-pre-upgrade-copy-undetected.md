# The copy from before an upgrade counted as a lagging replica

State: fixed.

- **Found** by a model testing the operator's tools. Node 1 had missed 30 writes, node 3's disk was lost, and node 2 returned to its copy from step 2 of the upgrade. All shards served without the writes, in 4 of 4 runs.
- **Cause.** The upgrade of that copy deleted the node's sync records, as after a revert of all nodes. Earlier releases have no `birth-time` either.
- **Fix.** Records of a later version prove a copy, and the node stores that before it deletes them. After a reboot, [the times of the log's files](bug-copy-restored-in-place.md) expose it. The shards now wait for `accept-loss`, in 3 of 3 runs.
  After a reboot, an earlier release's copy by plain `cp -r` equals an original that was just written, which is [old-disk-and-second-loss](bug-old-disk-and-second-loss.md).
- **Cost.** An upgrade directly after a revert needs `accept-loss` if it also loses a disk.
- **Tests.** `TestCopyFromBeforeAnUpgradeAndEmptyDiskDoNotHideALostWrite` and `TestFileTimesExposeACopyWhoseBirthTimeIsCurrentOrMissing`.
