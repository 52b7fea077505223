# The ownership round of a read

A read takes four hops: client, leader, follower, leader, client. The middle two are the ownership check (O3). One review by a model measured that a lone read is 37% faster without it.
Another rejected asking a follower in parallel, because that doubles the requests. We measured the upper bound again, and did not build it.

## The upper bound

An unsafe build skips the check of every Read and ReadAt. Both builds ran `reads` on three nodes and eight idle cores each, at the same time, three times for 2 s.

| Callers | Read p50 with the check, ms | Without | Reads per second with the check | Without |
|---|---|---|---|---|
| 1 | 0.64; 0.48; 0.50 | 0.30; 0.24; 0.30 | 1,111; 1,630; 1,591 | 2,088; 2,516; 1,966 |
| 32 | 3.8; 2.5; 2.5 | 2.6; 1.6; 1.6 | 6,719; 10,807; 10,761 | 7,956; 12,141; 12,815 |

So the bound is 40 to 55% of a lone read's latency, and 12 to 19% more reads with 32 callers. That build also sends no message to a follower. A safe design must.
In the scale model, with hops of 7 ms and relays, free checks for reads and status queries lower the read p50/p99 from 67/197 to 55/185 ms.

## Designs without clocks

Someone must hear from a second replica after the read has begun. A lease would avoid that, but needs a clock.

| Design | Hops | Messages per shard of a read | What it proves |
|---|---|---|---|
| Today | 4 | 2, and a share of one heartbeat round per cycle | No later owner existed after the request arrived and its keys were loaded |
| The client also asks a follower for its term | 2 | 4 | No later owner existed when the client sent the request |
| The request passes through a follower, which adds its term | 3 | 3 | The same |
| The follower's answer goes to the client, with the leader's reply beside it | 3 | 3, and a share of the heartbeat | As today |

The second and third prove less than the protocol uses:

- **V2** needs a reply to cover every write that was acknowledged before its readTs. A successor can acknowledge one between the follower's answer and that reading.
- **N5's known ticket** precedes the start of the check. It would have to come from the follower, or be older by a hop. A known ticket that is too low already causes [most second rounds](overlapping-queries.md).
- **O6 and O7** need a check after a load or a status answer, so the ordinary check would remain as a second path.
- The client would have to know the replicas and the voters of each shard, also during a joint configuration, and with five replicas ask two followers. Outside stores have no follower to ask.

## Why not

The last design is sound as it is, but saves one hop of four, and needs a connection from each client to each follower. At scale, with relays, it saves one of six.
In a large cluster, [packets fill the nodes](scaling.md). All three designs add one or two to each shard of a read, which has 5.6 on average, and remove none while any write or query needs a heartbeat.
So only a small and lightly loaded cluster would gain, by at most about 0.2 ms per read.
