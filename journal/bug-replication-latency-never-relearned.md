# A longer round trip counted as a queue for ever

State: fixed.

Found by a model testing the network. After the quorum's round trip rose to 130 ms, a third of the light load of 16 clients stayed refused.

The normal latency rose only while fewer than 8 requests were in progress, and the least windows of a few clients prevent that.

The missing fact is whether the latency depends on the load, and `delay.Base` now tests that. It assumes that a persistent delay is normal, so the clients
send more. A slow resource keeps its latency. A queue grows, which withdraws the assumption. No assumption builds on another. Nodes and clients use the same rule,
and the node's correction for wide calls is removed.

A minimum that simply expires was rejected on paper: a queue that is held at a target above twice that minimum doubles in every period. These variants ran in the model:

| Variant | Result in a real overload |
|---|---|
| Assume and withdraw in alternating periods of 5 s | With 160 clients the median rose from 0.72 to 0.95 s, and 1 of 8 runs failed. |
| Assume after 5 s, withdraw after about 0.5 s | It oscillated: the worst of 50 runs of 18 nodes did 1,150 calls, against 1,376 of 60 before. Real nodes also had brief refusals after they had learned. |
| **The lower the delay, the longer it must last; withdraw after 2 s** | The same mean and worst run as without assumptions: 1,539 and 1,290, against 1,542 and 1,288. |

**Cost:** calls can be refused for 5 s after a large slowdown, and about 14 s after one to 130 ms. A smaller one limits the windows for longer, but less.
In a long overload a wrong assumption lengthens the queue for some seconds: over a minute, the p99 was 2.1 to 4.2 s with a median of 0.8 s, and no call timed out.

Tests: `TestLightLoadOfManyClientsResumesOnSlowerDisks` and `TestLongOverloadDoesNotBecomeNormal` in `internal/client/writerhost`, and those of `internal/base/delay`.
