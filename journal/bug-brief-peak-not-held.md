# 400 nodes do not hold 300,000 transactions/s

State: open.

Found by a model running [the benchmark on 400 two-core VMs](400-nodes-after-the-hot-key-fixes.md) of busy hosts. At 300,000/s, 11 and 37% of the calls failed from 1,008 clients, and 2.6% from 84. The overload continued at two thirds of that rate.
At 99,000/s, a zone's loss and return failed 0.8%, a cut-off shard 1% of the calls on other shards, and a zone-by-zone upgrade from 0.4.0 failed 19%.

[A later run](time-at-full-size.md), before the work on overload, failed 43% on VMs on which the null system lost 3.4%.

**Suspected cause.** The VMs were short of CPU, and [an overload by many clients sustains itself](bug-thousand-clients-collapse.md). Half of the nodes then ask not to relay, and connections accumulate.

[Slow nodes, relays and idle connections](busy-peers.md) have new rules, which have not run on 400 nodes. That entry also has an upgrade that fails on one machine.

**Test.** None shows it.
