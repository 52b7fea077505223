# Two moved replicas of shard 0 never resumed

State: fixed.

Found by a model testing membership. Two added nodes started with intact disks at new addresses, and no shard served.

**Cause.** Each needed the other's report, and dialed its old address. Only shard 0 could store a new one.

**Fix.** A node that cannot store a `set-address` keeps the address in memory as a [fallback](bug-moved-controller.md), and passes it to the replicas of shard 0. Without a controller, the command
also goes to every seed, which covers the case that all three replicas have moved. A fallback is dialed only while nothing answers at the table's address, so it cannot displace a running node,
and the handshake checks certificate and deployment as always.

**Cost.** A command knows one new address. It can time out while another is missing, and must then be repeated.

**Test.** `TestAddedNodesResumeTogetherAtNewAddresses`, with two and three nodes.
