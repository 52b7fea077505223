# `set-address` failed for a moved node that led shard 0

State: fixed.

Found by a model testing membership. The node restarted at a new address and took its leadership back. No membership command worked, and `status` advised `accept-loss` for it.

**Cause.** The command dialed the controller at the address in the table. `status` took every node that it could not reach for down.

**Fix.** The new address is a fallback: the command dials it if no process answers as that node at the old one. Nodes also report from which peers they receive frames.
If an outage names such a peer, `status` advises `set-address` instead of `accept-loss`.

**Cost.** Up to 1 s per dial while the old host is silent.

**Tests.** `TestAddressOfAMovedControllerIsStored` and `TestStatusAdvisesSetAddressForAMovedLeader`.
