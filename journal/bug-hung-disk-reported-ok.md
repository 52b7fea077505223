# A node with a hung disk was reported as healthy

State: fixed.

Found by a model following the manual as a user. With its writes blocked for 45 s, a node was `ok` in `status`, ready, and had `jubilee_storage_failed` 0.

**Cause.** All three used only the error of a failed operation. An operation that never returns has none.

**Fix.** The package `stallfs` counts the file system calls in progress. One that lasts for two request timeouts (10 s) is a disk error, until three
consecutive checks find no stall. The watch is on single calls, not on applies or flushes, which are also slow under overload. It counts checks instead of time, so a
paused process does not blame its disk.

While the disk hangs, the node also drops all storage messages in both directions. That is safe, since the network may do the same. Each place that takes heartbeats for
progress (log retention, snapshot transfers, demotion, leadership) then sees a paused node, which it already handles. Ending the incarnation was rejected: the node would have to replay
its log, and to hear from all voters, after a fault that lost nothing.

**Cost.** Two atomic additions per file system call. A hung follower no longer confirms reads, so a shard with two hung disks stops reading as well as writing. The node returns about 2 s after its disk.

**Test.** `TestNodeWithAHungDiskIsOutOfServiceUntilItResumes`.
