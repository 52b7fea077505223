# Review of liveness, service times and the admission of calls

A model that wrote none of this code read the changes since 8c5bf000 in the transport, the relays, leader balancing, service times, the budget of large commits and the client's admission.
It then ran the same faults against 8c5bf000 and against commits from 6debdb5b to 416085e7. Three to six nodes and one process with 1 to 60 clients shared five cores with other work, so small differences mean nothing.
Most cases ran once per build. The checkers found no wrong answer in over 50 runs, apart from two in which the load program itself overwrote checked keys.

## Bugs

Each was found by a model testing these changes, repeated, and is absent without its trigger.

| Trigger | 8c5bf000 | Now | Cause |
|---|---|---|---|
| Four goroutines of the application use the client's one CPU, and a shard is cut off | No refusal | 95 to 99% of the reads of healthy shards were refused. At 600 calls/s without a cut, 50 to 63% were. | The CPU throttle counted operations that wait for the network. Since 87fc0f9c a process with one client has no refusal in either case. One with 40 has none during the cut; it was not tested at 600 calls/s. |
| One of 60 clients starts 100 reads of a node that is 400 ms away or paused, or of a cut-off shard | Its reads of other nodes took at most 8, 8 and 47 ms | They take up to 0.4, 0.9 and 0.7 s, or are refused at a timeout of 300 ms. Those are also refused with 10 clients, but not with one. | The window of the whole client exceeds twice its use by only a few requests, so one node can fill it. |
| Round trips of 300 ms, and 10 commits of 256 KiB per second | All but one commit, at last in 2 s | 3.5 per second commit, in 9 s. The others stay refused. | The budget [falls to 2 MiB](bug-slow-link-commits-nothing.md) although fewer bytes do not shorten a commit. That is [fixed](bug-distant-large-commits-refused.md). |
| `set-faults` delays each message by 0 to 70 ms, at 400 calls/s of one client | 90% stay refused | 83% stay refused. At 0 to 40 ms none is, against 85% before. | Probably, the service time of a link is its least round trip, but the queueing is a mean. |

## Other results

| Case | Result against 8c5bf000 |
|---|---|
| Kills, pauses, silent cuts in both directions or of a node's output, restarts in turn, the loss of two of six nodes | The same. With relays, calls after one of five faults took 3.9 s against 2.4 s, which did not repeat. |
| Proxies that discard one or both directions of old or all connections | The same |
| 300 stalled handshakes per node, during restarts and with 30 new clients | No effect |
| Syncs of 200 ms, at 300 calls/s | No refusal, against three quarters |
| Round trips of 300 ms between the nodes | Refusals end after 10 s, against 25 s. |
| PostgreSQL or etcd pauses for over 95% of the time; links of clients or nodes are saturated | The excess is refused, and the latency stays bounded. The nodes' links caused 189 [timeouts](bug-saturated-link-times-out.md) against 0. With etcd and 40 clients, about 35 calls/s completed against 90, and the recovery took 3 s longer. |
| A burst of 200 reads by one of 60 clients of an idle cluster | Five round trips against one |
| All nodes pause for 4 s, with 60 clients | 183 calls refused against 0 |
| Timeouts of 20 ms, 50 days, 190 years and 292 years | No failure |
| Nodes of 0.5.0 beside new ones, with either client | Kills, pauses, cuts and restarts failed no call. A step to round trips of 80 ms with large commits then refused half of the calls for the remaining 8 s, with no control run. |
| A revoked credential | 40 watches ended within 0.6 s. In a partition, `credential revoke` fails and names the nodes that have not confirmed. |

## Tests

The tests of the transport detected four of eight removed clauses. These four have since got a test that fails without them:

- A silent connection closes at once if its host does not acknowledge.
- A silent connection from `Dial` closes at once.
- Only a storage node may delay a write by sending.
- A connection with an unanswered message is not idle.

The edited tests of these packages are as strict as before, except for two that follow a changed design. A shedding node now also refuses latency-bound callers, and one stalled sync now counts as service time.
The tests of the write period use a higher load, since it now starts at one.

Not run: the closing of idle connections, disks with a low bandwidth, slow disk reads, and leader balancing under a lasting slow processor.
