# A node kept syncing record files that had been deleted or replaced

State: fixed. Files that are replaced while the node is stopped stay undetected.

Found by a model testing the fixes of the bundled store, on real processes with `--assume-no-disk-rollback`.

**Effect.** After a deletion of one node's [record files](bug-damaged-log-tail-loses-write.md), an intact majority did not serve after a power loss. After their replacement by copies, a damaged end of the log lost a write.

**Cause.** The node opened each file once, and never checked that its path still named it. Deployment tools and cache cleaners own the default directories.

**Fix.** After each record write, and before the acknowledgment, the node reads both files by their paths, as its next start would (`durable.readBack`). If the latest record is not its own,
it reopens the files and writes a sequence number above any that it has found (`durable.foreignSequence`). An idle node does the same twice a second (`durable.idleRepair`).
A periodic comparison of inodes alone was rejected: it misses a copy in place, and writes would be acknowledged without a record until the next check.

**Safety.** At each acknowledgment, the paths hold a record that covers it, or none.

**Limit.** Files that are restored while the node is stopped, or within 0.5 s before it stops, are an image of the record directory. A loss then also needs a damaged or old log, a lagging replica and a silent third one.
A node does not recreate a deleted *directory*, which may be an unmounted volume; `status --check` reports that.

**Cost.** Only with the setting: two reads of cached files per log write, beside its two syncs. It was not measured.

**Tests.** `TestChangedRecordFilesAreRewrittenBeforeAWriteIsAcknowledged` and `TestIdleNodeRecreatesDeletedRecordFiles`.
