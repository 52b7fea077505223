# A bootstrap deleted the replicas of added nodes

State: fixed.

- **Found** by a model testing history IDs and the bootstrap permit. The initial nodes lost their disks while a fourth was down. `status` advised `node bootstrap`, after which the fourth deleted its 3 intact replicas.
- **Cause.** Erased nodes have only the initial table, and an added node treated a table that omits it as its removal.
- **Fix.** Without a controller, `status` and the command compare the table with the certificates that `node add` has issued. An administrator's directory can lack those, so a node also exits,
  before it installs a table that omits it. Tables keep removed nodes, so only one of another history does. On real processes, the 3 replicas stayed, and `accept-loss` resumed them.
- **Cost.** After the loss of all disks, the operator has to delete the certificates of lost or removed added nodes.
- **Test.** `TestBootstrapDeletesNoReplicaOfAnUnknownNode`.
