# 400 nodes do not hold 300,000 transactions/s

State: open.

Found by a model running [the benchmark on 400 two-core VMs](400-nodes-after-the-hot-key-fixes.md) of busy hosts. At 300,000/s, 11 and 37% of the calls failed from 1,008 clients, and 2.6% from 84. The overload continued at two thirds of that rate.
At 99,000/s, a zone's loss and return failed 0.8%, a cut-off shard 1% of the calls on other shards, and a zone-by-zone upgrade from 0.4.0 failed 19%.

[A later run](time-at-full-size.md), before the work on overload, failed 43% on VMs on which the null system lost 3.4%.

**Partly fixed.** An overload by many clients sustained itself. With [the new admission](admission-by-age.md), [tickets](tickets-under-latency.md) and [rules for busy peers](busy-peers.md),
[400 nodes failed 3.1% for 5 minutes](time-at-full-size-after-flow-control.md), on VMs on which the null system lost 1.4%. At 150,000/s, a zone's loss failed 5.6%, and a cut-off shard 0.13% of the other calls. No upgrade ran there.

**What remains.** A few slow machines throttle at any time, and their shards mostly stay there. Calls on four access lists time out waiting for locks.

**Test.** None shows it.
