# One stalled disk filled the healthy disks with log

State: fixed.

Found by a model testing the storage engine. On volumes of 1,200 MiB, the leaders kept log for a hung follower until ENOSPC, and then could not reopen.

**Cause.** Up to 4 GiB was kept for any follower that answered heartbeats, whatever the free space. Releasing log needs a write, and a reopening wrote a segment before it deleted anything.

**Fix.** A [hung follower is silent](bug-hung-disk-reported-ok.md). With less than 256 MiB free, the log shrinks toward 64 MiB, or 128 MiB for a live follower. A reopening first deletes the unused
table files, and a preallocated reserve of one segment if the disk is nearly full.

**Cost.** 16 MiB of disk per node, and two system calls every 0.5 s. On a nearly full disk, flushes are more frequent and a lagging follower needs a snapshot sooner.
A node whose unflushed keys exceed the reserve can still need more space to release its log. That is the documented case of one full disk: its shards serve from the other replicas,
and it recovers without a restart once it has space.

**Tests.** `TestLogForAStalledFollowerDoesNotFillTheDisk`, `TestFullNodeReopensAndReleasesItsLog`, `TestFullNodeWithMoreUnflushedKeysThanItsReserveRecoversOnceItHasSpace`.
