# Three former replicas serve stale data

State: not reached.

- **Found** by a model reading the limits in the manual. A shard moves from A, B and C to other nodes. C was dead meanwhile, A and B return to copies from before the move, and the three reach no one else.
- **Cause.** Their disks and messages equal those after a power failure before the move, when they must resume.
- **Narrowed.** Nodes now state their table version when they connect, so one connection to any current node ends the stale group at once.
- **Not tried.** A record of each replica's generation in the runtime directory would expose the copies unless both machines have rebooted. A client could refuse a node that its own table does not list for the shard.
- **Test.** `TestStaleGroupWithoutATombstoneDoesNotServe` is expected to fail.
