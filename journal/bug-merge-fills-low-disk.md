# A merge filled a nearly full disk, and was repeated without end

State: fixed.

- **Found by** a model testing the storage engine on small volumes.
- **Symptom.** With 200 MiB free beside a shard of 330 MiB, each merge failed with `no space left on device`. The node reopened its disk and started the same merge, on all replicas at once.
  `status` said that "no running node has data", with a disk size of 0 MiB. No data was lost.
- **Cause.** A step of a merge always covered 256 MiB of the oldest run, whatever the free space, and a failed write fails the engine.
- **Fix.** Every write of a merge, whether periodic, due by size or requested by `node purge`, first checks the free space ([rules](../docs/internals/storage.md#table-files)).
  A merge that does not fit ends with `ErrInsufficientSpace`, which is no engine failure. The merger queues it, and `node purge` purges the other shards and the log, tries again, and otherwise fails.
  `status` names the nodes with a disk error, and prints no size for them.
- **Safety of the trim.** `trimOldestRun` drops a record only if a newer run of the same manifest has its key, and the newest run decides. A newer run leaves only together with the oldest,
  or for a merged run with the same keys. The trim does not advance the purge time.
- **A first attempt** only shortened and postponed merges. Under overwrites the disks still filled, twice per node, while the merges paused for requests. They no longer pause below 128 MiB, and are due earlier by the margin.
- **Tests.** Those in `internal/storage/engine/mergespace_test.go`, `TestPurgeThatDoesNotFitFailsWithoutADiskFailure` and `TestDiskErrorsAreNotReportedAsMissingData`.
- **Cost.** One `statfs` call per write and per slice of a merge. Below 128 MiB, merges compete with requests; that latency was not measured. A shard whose newer runs hold more live data than
  the free space merges [only its newest runs](bug-postponed-merge-fills-disk.md), until space is added or data is deleted.

One run each, on three processes with ext4 volumes:

| Setting | Before | After |
|---|---|---|
| One shard, 200 MiB free, 10 small commits/s for 110 s | 25, 26 and 25 disk failures; 59 of 145 reads failed | No disk failure; no read failed |
| Three shards of 410 MiB in total, 260 MiB free, overwrites for 100 s, a purge and a restart | 7, 19 and 10 disk failures; the purge failed | No disk failure in 859 MiB of overwrites; the purge succeeded |
