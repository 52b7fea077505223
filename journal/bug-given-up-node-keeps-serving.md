# Given-up nodes serve while they reach no one who knows

State: impossible.

- **Found** by a model reading the limits in the manual. Two voters of a demotion are given up by `accept-loss`. They keep running, or return with their disks and runtime directories, and serve old data.
- **Cause.** Only the two survivors knew of the command.
- **Fixed part.** The controller stores each new [history](bug-accept-loss-original-disk.md) in the placement table, after its next probe of the leader (at most 25 s). Nodes state their table version when they
  connect. So one contact of either node with any current node ends the old group. That costs one version of the table.
  A client whose table is of a later history of shard 0 also refuses such nodes. That costs it one reconnection, and a restart if the whole cluster is returned to earlier disks.
- **A session token** [carries that evidence](bug-cluster-copy-accepted.md) to new processes. On real processes, the command line and a new coordinator showed its session a removed member, and now fail with the cause.
- **What remains.** In run 1, node 3 is down, and nodes 1 and 2 restart: they must serve, since one replica is lost. Run 2 is equal, except that in between the operator has resumed node 3 with another host,
  and neither is reachable now. Nodes 1 and 2, and a new client without such a token that reaches only them, have the same inputs in both runs.
- **Other shards.** Each reply has the history's ID, and a client [refuses an earlier one](bug-cluster-copy-accepted.md). On real processes, a running coordinator reported 11 saved keys as absent, and now none.
- **An old copy of a survivor** gave a running given-up voter its quorum back. It now waits if its sync record is of a history that no voter knows. `TestOldCopyDoesNotRejoinAnAbandonedHistory` checks that.
  After a reboot with an image, both nodes have the inputs of run 1. `TestOldImageOfARebootedMachineDoesNotRejoinAnAbandonedHistory` is expected to fail.
- **Test.** `TestGivenUpHostsDoNotServe` passes with a table, and is expected to fail without one. `TestNodeThatMissesAFullRestartIsFencedAndRejoins` checks the table, and `TestClientRefusesANodeOfAnEarlierHistory` the client.
