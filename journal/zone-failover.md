# The loss, pause and return of a zone

## Problem

A paused zone had a worst second of 2.3 s on six nodes, although its shards had new leaders after 0.6 s. On [42 machines](zones-on-42-machines.md), a power loss failed 2.5% of the calls of 95 s.
Of those, 17,000 reached their deadline of 5 s, and 12,000 of them in one second, exactly 5 s after the loss. So they had started during the failover.

## The backlog waited twice

A Writer resumed the calls of an outage at random times within three times its length. The host then held each call while its nodes reported over 20 ms of queueing, for up to
three times as long as it had been parked, which included the first delay. Together that is 16 outages, and busy nodes always report such a queue. Any interruption of 0.3 s could thus cost a call its deadline.

The host's pacing follows the load, and came later than the Writer's, so it is now the only one for an outage of up to 2 s. It checks the load after at most an eighth of the parked time, instead of 0.5 s.
A request also no longer waits for the reply to its earlier copy if the leader has changed.

| Nine nodes with relays, 1,800/s, four shared cores; two pauses each | Worst p99 of a second | Seconds above 0.5 s |
|---|---|---|
| Before | 1,811 and 1,727 ms | 3 |
| After | 1,221 and 1,068 ms | 2 |

With the [later changes of flow control](overload-latency.md), three pauses of six nodes at 2,000/s had 943, 867 and 702 ms, and their returns 294, 197 and 277 ms.

**That fix was incomplete.** On an idle 32-core VM, six one-core nodes at 6,500/s still had a worst second of 2.1 to 2.3 s after a pause, a cut or a power loss, as before it. I suspected the host's window,
the backoff of blocked commits, and that of the agents' queries; a trace and two experiments excluded all three. A Writer measured the outage from its own last result of the shard.
One of several Writers of a client, or a small client of a large cluster, can have had none for seconds, and then took a failover for a long outage. It now counts at most 250 ms before it found the shard down.
On three nodes at 3,500/s and four busy cores, the worst second fell from 2,296-2,372 ms to 1,641 and 1,144 ms.
On the idle VM, 69542e86 then had 821 and 947 ms after a pause, and 902 ms after a power loss. The returns had at most 129 ms, and no call failed.

## What 133 failed nodes add

These were found by reading the code and the logs of the 42 machines. Each has a unit test, but its gain was not measured.

| Defect | Fix |
|---|---|
| A process remembered a failed connection until it next needed that node. So a returned node seemed unreachable just when it took its shards back: logs show connections restored 15 and 24 s after its start. With 1,000 clients, that is up to 1,000 handshakes first. | A failure is forgotten after 3 s without a dial, and requests use the relay. |
| Two cells of 40 spanned two zones. If a client's relay and standby were both in the failed one, it alternated between them, and the live members were unreachable for 1 s. | Cells stay within a zone. A second silent relay in succession draws a new standby. |

The controller starts no rebuild while a zone is out, and the gossip ring skips silent nodes, so neither needed a change.

## One timeout per shard and process

A route was per shard, and moved only when a request of that shard timed out. A client with 300 transactions/s uses each of 2,000 shards less than once a second, and so does a node for its status queries.
So every process met shards that it had not yet tried for many seconds after the failover, and each cost a call its timeout.

A timeout now counts for the node, and two nodes without any reply in between count for their zone. The next request of each affected shard goes to the next replica, with a copy to the old target.
A wrong suspicion thus costs a copy and a redirect, and ends with the first reply. A process to which all replicas are silent keeps its routes.

| 12 nodes on four shared cores, 120 shards, 100 clients, 700/s; one power loss each | p99 of the first seven seconds, ms |
|---|---|
| Before | 867, 1,027, 605, 496, 530, 282, 9 |
| After | 892, 1,241, 32, 13, 27, 9, 17 |

## The tail on separate machines

With that change, two power losses [on 30 machines](catch-up-rate.md#method) still failed 1,111 and 215 calls, and the p99 stayed above 1.5 s for 7 s. The shards had leaders after 0.8 s.

| Cause | Evidence | Fix |
|---|---|---|
| A resumed call yielded while any of its nodes reported 20 ms of queueing. The median node reported 24 to 39 ms, so each call waited three times its parked time, and the oldest until their deadlines. | The throughput fell below the offered rate while the backlog waited. A trace on one machine showed waits of exactly that length. | The wait ends at a random time within half of the remaining time. An outage is long from 3 s, since a blocked commit adds its backoff. |
| The backlog doubled the measured rates of the new leaders. 3 s after the failover, the balancer moved 6 to 8 busy shards between the equally busy survivors. | Blocked keys appeared again just after those moves, in two of three losses. | No move by load for 11 s after a failover. |
| A replica that knew no leader sent the route to the next one, which could be in the lost zone. | None; found by reading. | A node or zone that has timed out is tried last for 10 s. |

**A surviving node that is very slow stops its group.** In one cut of zone b, a VM of zone c lost 1.4 to 1.6 of its two cores to its host, and answered after 200 ms or not within the election timeout. Every quorum of its 15 shards needed it,
and half of all calls failed until zone b returned. Three replicas have no other quorum, and five would have.

## The return

The 205 snapshots on the 42 machines were the [changed keys](restart-time.md) of each shard, and a node had all 15 within 0.6 to 2 s. The refusals fell into those seconds.
The rate [now follows the latency](catch-up-rate.md).

The later seconds with timeouts coincided with moves of leaders from and to nodes whose hosts took 0.8 to 1.0 of their two cores. The double wait probably turned those short interruptions into timeouts.

## 99 processes

On one idle 32-core VM, 99 nodes and 24 clients had a peak of 17,600/s. A first run used 15,000/s, which is 85% of that instead of the intended 60%, and preceded the second fix above.
A pause, a kill and a cut failed 0.6%, 1.6% and 6.6% of the calls of 10 s, and their returns 39%, 24% and 8% of 14 s. No answer was wrong. A returning zone takes its cores from the other nodes there.

**At 60%, or 10,500/s, the target is missed too.** 69542e86 ran once, with faults of 8 s in this order, and returns of 12 s. The normal p99 was 188 to 633 ms, and no answer was wrong.

| Fault | Failed during it | Worst second | Failed during its return |
|---|---|---|---|
| Pause | 0 | 2.1 s | 6.4% |
| Kill | 0 | 0.65 s | 17.6%, and still rising at the end |
| Cut | 10.3%; it began during that overload | 4.8 s | 4.6% |

The run used 28 of the 32 cores on average, so 33 nodes that catch up together probably saturate the machine. That is unconfirmed, and so is the cause of the late overload after the restart,
which may be the return of the leaders. [catch-up-rate.md](catch-up-rate.md) has the causes and the later runs.

## The stress scenarios

A model's stress test of 0.4.0 had five scenarios on 6 or 10 processes. They ran again, once each on four shared cores, with no violation.

| Scenario | Three replicas and `--assume-no-disk-rollback` | Five replicas | Five and the setting |
|---|---|---|---|
| All lose power, and one node, or one zone, never returns | Pass | Waits, [as it must](five-replicas.md#the-three-goals-cannot-all-be-defaults) | Pass |
| A zone returns after a node of another has failed | Pass | Waits: the zone was demoted | Pass |
| The largest of uneven zones loses power | Pass | Pass | Pass |
| One zone loses 3% of its packets; 800/s instead of 6,500/s | | Pass: p99 of 18 and 17 ms | |
| Syncs take 50 ms, on all nodes or on one while a zone is down; 800/s | | Pass | |
