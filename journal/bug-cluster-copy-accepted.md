# Clients accept a copy of a cluster at the original's addresses

State: not reached.

A model found it among the manual's limits. [Agents now detect a copy of their outside store](bug-outside-store-rollback-undetected.md). For the bundled store, one case cannot be detected:

1. All nodes stop, and their disks move to new machines with the same addresses. A new client must be served.
2. The disks are copied instead. The originals acknowledge a write, and stop. The copies then start at those addresses. A new client must not be served.

The new machines and the client have the same files and messages in both.

Left to try: a client that has used the original could remember the highest log position of each shard, and refuse a lower one. It would then also have to be restarted after a deliberate return to old disks.

`TestCopyOfAllDisksDoesNotServeAfterTheOriginalHasContinued` is expected to fail.
