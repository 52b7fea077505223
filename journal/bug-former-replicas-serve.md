# Three former replicas serve stale data

State: impossible.

- **Found** by a model reading the limits in the manual. A shard moves from A, B and C to other nodes. C was dead meanwhile, A and B return to copies from before the move, and the three reach no one else.
- **Cause.** Their disks and messages equal those after a power failure before the move, when they must resume.
- **Narrowed.** Nodes now state their table version when they connect, so one connection to any current node ends the stale group at once.
- **Fixed part.** A client [refuses a configuration older than one in its replies or its table](bug-cluster-copy-accepted.md). `TestClientRefusesAnOlderStateOfAShard` and `TestClientRefusesAConfigurationOlderThanItsTable` check that.
- **Without a reboot.** A deleted replica now keeps its last sync record, so A and B both know that their disks are old, and the group stays down. That costs 40 bytes of memory per deleted replica. `TestStaleGroupWithSyncRecordsDoesNotServe` checks it.
- **A session token** [has the table's version](bug-cluster-copy-accepted.md). On real processes, the command line and a new coordinator showed its session a removed member, and now fail with the cause.
- **What remains.** A new client without such a token that reaches only these nodes. After a reboot of A and B, the two runs above cannot be told apart. If only one of them reboots, the other's [recorded commit index](bug-sync-record-proves-loss-but-shard-serves.md) keeps the group down.
- **Copied files** [are recognized](bug-old-disk-and-second-loss.md), but two old copies equal two current directories that were moved with `cp` during that power failure, which must serve.
- **Test.** `TestStaleGroupWithoutATombstoneDoesNotServe` is expected to fail.
