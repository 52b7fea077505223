# A restart made an old file copy count as current

State: fixed.

Found by a model testing the detection of copied directories on real processes.
One voter had an empty disk and another an old `cp -a` copy. The shards stayed down until the second restarted, and then served old values.
They did so at once if `rsync` restored a copy from the node's last run over its directory.

**Cause.** The mark of a copied replica was only in memory. Its first log write created a sync record, which suppressed the mark at the next start. And `rsync` skipped `birth-time`, which changed only at a start.

**Fix.** The replica's metadata stores the mark until it has caught up. A running node advances the modification time of `birth-time` twice a second. [A restore in place](bug-copy-restored-in-place.md) is still not recognized.

**Cost.** One log write at the start of a copy, one at each of its catch-ups, and the unsynced timestamp updates.

**Tests.** `TestCopiedFilesRemainUnconfirmedAfterARestart`, `TestRestoreOfACopyFromTheSameIncarnationIsDetected`.
