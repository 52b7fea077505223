# Returning hosts evicted the current node

State: fixed.

- **Found** by a model testing recovery. After `accept-loss --new-address`, the two lost hosts booted. The new node 1 exited as a duplicate, and up to 30 of 30 later writes were lost.
- **Cause.** The returned node 2 probed the address in its old table, and refused the new node 1, which obeyed. The old node 1 then [kept its abandoned log](bug-accept-loss-original-disk.md).
- **Fix.** The handshake has the sender's table version. A process whose table is newer than those of the accepting node and of the probed process is no duplicate, and the accepting node requests
  its table. An abandoned table is [never the newer one](bug-accept-loss-table-fork.md).
- **Cost.** 8 bytes per handshake. A real duplicate with a newer table than its original is accepted until that table has spread.
- **Test.** `TestPeerWithAnOlderTableDoesNotRefuseAMovedNode`.
