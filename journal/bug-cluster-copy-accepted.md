# Clients accept a copy of a cluster at the original's addresses

State: open after an attempt.

A model found it among the manual's limits. [Agents now detect a copy of their outside store](bug-outside-store-rollback-undetected.md). For the bundled store, one case cannot be detected:

1. All nodes stop, and their disks move to new machines with the same addresses. A new client must be served.
2. The disks are copied instead. The originals acknowledge a write, and stop. The copies then start at those addresses. A new client must not be served.

The new machines and the client have the same files and messages in both.

A client that has used the original now [refuses an older state](../docs/recovery.md#clients-and-stale-replicas). On real processes, a running coordinator reported 60 of 60 saved keys as absent, and now fails with the cause.
That costs about 20 to 35 bytes in each reply, a retransmission if a reply of the previous leader arrives after one of the next, and a restart of clients after a deliberate return to old disks.
`TestRunningClientRefusesOldCopiesOfAllDisks` and `TestClientRefusesAnOlderStateOfAShard` check it.

Left to try: a client misses a copy that has overtaken the original's generation, term and index before its first reply. The store would have to keep the leader and last index of every earlier term.

`TestCopyOfAllDisksDoesNotServeAfterTheOriginalHasContinued` is expected to fail.
