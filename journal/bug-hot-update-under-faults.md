# Lost or late messages get the updates of one key refused

State: open after an attempt.

Found by a model testing under stress. With injected drops and delays, up to half of 80 read-modify-writes per second of one key were refused. No answer was wrong.

**Cause.** One transaction holds the key at a time, so each lost message delays all others, and the key's capacity falls below the load.

**Attempts.** In the latency model with 10% of the messages lost, 1,218 of about 1,670 calls failed. A least timeout of 3 ms instead of 50 left 1,061, and was not kept.
The agent now repeats a grant, and the holder sends early copies of its commit's requests (Q9). No call fails in that model. The cost is up to three small copies of each such message.

**Still open.** On real processes on a busy host, with a drop probability of 0.05 at every node, 754 of 1,199 calls fail, against 952 without Q9.
The faults also hit Raft: an uncontended put then has a mean latency of 0.46 s (0.66 s in release 1217076), and the load needs 12.5 ms.
On etcd, which the faults do not hit, 498 calls fail, against 848 in that release. The cause of those is not known.

**Test.** `TestUpdatesOfOneKeyContinueWhileMessagesAreLost` in `internal/verify/simulation`, whose second half also delays the store, and is expected to fail.
