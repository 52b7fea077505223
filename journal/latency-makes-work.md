# The work of a hot key when its commits are slow

Latencies are p50/p99 in ms.

## Problem

[1,000 clients collapsed 400 machines](400-nodes-with-1000-clients.md), beginning at the nodes of the hottest keys. A key's undecided versions are its write rate times the latency.
Whatever grows with their number, or ends at a fixed time, therefore turns a slow node into a slower one.

## Reproduction

The [latency model](tickets.md#the-model) collapses without any processor cost, once only the nodes of the hot keys are slow:

```sh
go run ./internal/verify/scalemodel --sample 0.02 --clients 10000 --min-timeout 100ms --cycle 4ms --hop 12ms --warm-up 3s \
  --slow-node-fraction 0 --hot-nodes-are-slow --slowdown 3
```

That keeps the hot keys' absolute rates, and 1,020 clients. Without the slowdown, commits take 202/265, about as on 42 machines.
With 102 clients, hops of 15 ms and a slowdown of 4, a quarter of the calls failed. The top card then got 8,298 Reads per second for its share of 3,100, and answered 680.

The ranges below come from that run, and from one with 5% of the nodes six times slower.

| Cause | Evidence | Change |
|---|---|---|
| **Reads starved in the agent.** Their state was gone before their refresh ended: after 1 s, or at once when G9 dropped a slow version. | 14,000 to 44,000 lost states per second | States last 4 s while reads are slow. A busy key applies G9 only to an unreachable status shard. |
| **The extra Reads were retransmissions,** not later rounds. A request that waited for a status was no sample of the timeout, and on a hot key nearly all wait. | 885 ReadAts per second, but 3,640 answers "in progress" | The timeout covers the peak of the reported service times. |
| **1,024 committed puts filled the key,** because a slow refresh kept them from folding. | 5,000 to 11,000 waits for capacity per second | Replaced puts do not count, and the record omits them. |
| **Each change of the key visited all versions,** and so did each raised Read, each ReadAt, and each Prepare of another cycle. | 3 to 8 million blocked folds per second; 17% of the model's time in folding and 11% in refreshes | Folds and Reads start 16 times per commit latency. Reads join a later refresh, and the Prepares of one CAS share one. |
| A status record left the cache after 1 s, so its commit needed two CASes. | 4,507 of 4,531 commits | A pending one stays for 4 s. |
| A slow status shard counted as unreachable after 0.5 s. | 330 per second and real node | Three of its round trips, up to 1.5 s |
| Guards and orphan timeouts ended live attempts. | 2,000 to 4,000 retries per second | C13 |
| **The list lost N7.** Its own late tickets or five aborts ended the requirements. One Prepare without a requirement then asked about every version. | 1,338 status queries per second at the list | N8, and pauses by status shard |

## What the model missed

With the changes above, 42 machines still failed 33% of the calls of 1,005 new clients, against 40% before. The profile of a hot card's node was flat, and one such node queued for only 50 ms. It had 8,000 to 17,000 requests in progress all the same.

| Cause | Evidence | Change |
|---|---|---|
| **Small clients forgot the hot keys.** Each of a client's Writers counted reports with a half-life of 1 s, and wrote a hot card 0.6 times per second. So the card's status keys were on many shards, and its requests waited for the slowest. The model has one Writer per client. | 4,100 refreshes by Prepares per second | Agents report the rate. A client shares one table, whose entries last 10 s. |
| **Any late query discarded the history** of a key with 512 versions, every 100 ms, by the absorption of G4. | 600 to 2,700 lost states per second, from the first second | It needs an unreachable status shard, and a key that is really filling up. |
| A status shard that had just become slow counted as unreachable, although it acknowledged the query. | Bursts of 10,000 to 54,000 failed requests per second | It gets 1.5 s. |

Keeping status records for longer first slowed the healthy shards of a node whose other shards had a slow store. Their first rounds then counted in the estimate that turns on N6.

With those changes, the same machines served 1,005 new clients at 228/688 without a failure. `commits` was marginal: 0 and 0.38% failed in two runs. At 160% of the load, 9.5% failed.

That build had a mistake. One abort paused N7 for its status shard, and a false condition counted as one. A hot card has one status shard, so N7 was nearly always off.
Each status shard now has a debt like the total, and a Resolve says whether the attempt was only retracted.

## Gaps in the tickets

At 160%, the collapse began in the second in which synchronized rounds (V5) paused a hot card. They start when a read has no tickets for three rounds, and any stalled aggregator causes that.
A client that has just seen ordered commits now continues with ordinary rounds for 1.5 s. In the model, over 2.5 s from the start of an outage of the sequencer:

| Outage | | Waits for a pause | Messages/s, busiest shard | Commit | Read |
|---|---|---|---|---|---|
| 0.7 s | Before | 51,094 | 28,963 | 295/565 | 204/1,169 |
| | After | 3,259 | 26,871 | 277/553 | 208/861 |
| 2.5 s | Before | 89,761 | 35,362 | 318/567 | 295/1,442 |
| | After | 20,643 | 31,891 | 277/557 | 307/**2,110** |

## A cut-off shard moved all clocks

On 42 machines, one cut-off shard of 210 and restarting clients failed 35% of the calls on healthy shards. Each second had 4,000 waits for a ceiling, so clocks were jumping.
A write of the list that met a version with a cut-off status key moved the clock to that version's maxCommitTs (C2), by about a second. Every client that did not yet know of the cut added such a version.
A jump reaches all shards, aborts the attempts with a guard or a required order, and lets G9 discard histories.

The model shows it with `--cut-at 2500ms --restart-period 60s --warm-up 2500ms --duration 3s`. The second figure of each cell is with `--old-client-fraction 0.3 --old-clients-only-write`, so that the list cannot rely on N7.

| Each row adds | Sum of the jumps, s | Attempts retried | Commit p99 | Read p99 |
|---|---|---|---|---|
| | 3.0; 4.3 | 3,279; 2,813 | 1,230; 1,260 | 835; 1,001 |
| N7 also covers a version of other names whose query is late. Retractions pause nothing. A busy key holds back a Prepare whose status shard is suspected. | 0.9; 2.1 | 850; 2,307 | 953; 1,786 | 1,121; 1,264 |
| The write waits for maxCommitTs | 0; 0 | 850; 838 | 953; 1,733 | 1,121; 1,323 |

The tails are longer, because the jumps also ended the commit windows early, and so freed blocked keys. The model has no processor to saturate, so it does not show what the retries cost.

**Waiting was wrong for small clusters.** In `hot-list --ids random --scenario cut-shard` at 600/s, healthy commits took 978/3,869 instead of 146/509, in one run each. Such versions are frequent there, and N7 is off. So only clusters of 160 shards or more wait.

## Stalls of the tickets, and the bytes of a record

In `commits` on 42 machines, latency crept up for the whole run. N7 aborted 2,800 and 3,500 attempts in single seconds, and was then off on every node. A Commit with a requirement now waits up to 0.5 s for late tickets.
In the model, `commits` with an outage of 0.3 s then had no abort instead of 3,786, 24.5 messages per transaction instead of 27.1, and 245/418 instead of 269/569.

A hot card's record had about 2 MB, and each CAS rewrote it. Encoding, replicating and applying it took over a fifth of its node's time. It is now written four times per commit latency.
The model's values are small, so only the runs on machines cover that.

## Result on 42 machines

1,005 clients offered 31,500/s with the hot keys' full rates. Each cell is one unchecked run. The changes were not measured one by one there, and the later builds also have changes of the relays and the store.

| Build | New clients | `commits`, 22 s | A shard cut off | 160% of the load |
|---|---|---|---|---|
| Before, on other VMs | 37 to 44% failed | 37% failed | | 41% failed |
| d6010f10, before the section on gaps | 198/751, none failed | 241/603, none failed | | |
| 302961eb, all changes | 200/668, none failed | 260/944, none failed | 0.001% failed | 227/865, none failed |

**These VMs were quiet, and the margin is small.** On VMs that lost up to half of their time to their hosts, the build before the previous section failed 50% of `commits` and of the 160%, and 0.02 and 21% with new clients.
The last row shows no gain of the previous section's two changes, and a higher p99 of `commits`. One run cannot tell that from noise, and only the model supports them.

On four cores of a busy machine, `hot-put` with 2,048 calls in progress ran eight times per build, alternating. It gave 9,777 to 19,178 commits/s with the changes, and 10,130 to 18,628 before.
The medians were 12,500 and 12,300, so only a large change would have shown.

## Not changed

- **One read-modify-write stops a hot card for about 1.5 s** at these latencies. It waits for all versions, and then holds the key for its own rounds (C3). With 20 million keys, `boards` does that to one of its 20 hottest cards about once in 20 s, by calculation.
- A hot card's record is still encoded whole for each CAS.
- An election still moves the clocks.
- A write that waits for many guards visits each when it is woken. That did not appear in the profiles.
- With a slowdown of 5, the model still failed 8% of its calls, with only the changes of the first table. Readers then synchronized, probably because the hot nodes' tickets were too old to order their commits.
- Status keys that callers place at random make a hot key wait for the slowest shard.

## Safety

- **Omitted versions.** The record is what the absorption of G4 stores: the newest put, all later versions, the undecided ones, and that put's commitTs as the oldest state.
  A later record may have the omitted ones again, with their outcomes. Each record is complete by itself. A pin that lacks its pre-image prevents the omission, as it prevents folding.
- **A later refresh.** R4 already accepts a completed refresh of the whole key at or above s. Waiting for one is the same. A Read joins only one at or above its r, which therefore began after its arrival. A reload discards them.
- **The Prepares of one CAS** use a later reading of the clock, as if they had arrived then.
- **The summary** of a key's committed writes is discarded with each new one. Folding and trimming keep a write's origin and tickets, so it stays true.
- **N8.** Let A have the requirement, and be acknowledged before B's Prepare arrived. As in [step 8](tickets.md#safety-argument), commitTs(A) <= known(A), which was issued before that acknowledgment.
  The ticket after B's arrival is from the same sequencer, so it is higher. B's minCommitTs is above the clock, which has reached that ticket.
- **C13.** A repeated Prepare with the same content is a retransmission, and each reply is valid alone. The writer keeps its watermarks and the largest minCommitTs, and applies V4 to the new reply.
  The expected duration changes only timeouts.

The profile `ordered-lists` runs N8 six times per seed. Within 2,500 seeds it found each of three planted bugs: no wait for the clock, an earlier ticket, and no refresh after a late ticket.
