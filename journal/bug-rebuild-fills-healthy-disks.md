# A slow rebuild filled the disk of the leader

State: fixed.

Found by a model testing recovery. A shard of 70 MB was overwritten at 25 MiB/s and rebuilt at 2 MiB/s. The leader's volume of 1,800 MiB filled every 20 s, and the rebuild never finished.

**Cause.** A transfer pins every flush until a later round has sent it, and the rate of the first two rounds was fixed. Besides, a nearly full disk
kept 8 spare log segments, and a small shard was merged only at 8 to 16 runs, whatever the free space.

**Fix.** Both nodes suspend the rate limit while the transfer is slower than twice the flushes, or pins over a quarter of the free space. A transfer that is still too slow is canceled
before its files fill the disk. It releases each file once it has sent it. With low space the log keeps one spare. Once the runs exceed the free space, a merge needs no minimum number of them.

**Cost.** The rebuild of a shard that flushes over half of `--rebuild-mib-per-second` exceeds that limit. On a link or a disk that is slower than the writes, [the transfer does not end](bug-slow-rebuild-never-ends.md).

**Tests.** `TestSlowRebuildDoesNotFillTheDiskOfTheLeader`, `TestSnapshotReaderReleasesTheFilesThatItHasRead`, `TestLowSpaceLeavesOneSpare`, `TestOverwritesOfASmallShardDoNotFillTheDisk`.
