# A saturated node computes its admitted share, and other nodes spread it

[A later design](admission-by-age.md) replaced its controller and the repeated draws. This replaces the client's admitted share of [reported queueing](reported-queueing.md). [request-path.md](../docs/internals/request-path.md#the-throttle-of-a-node) describes the result.
Latencies are p50/p99 in ms.

## Problem

[With 1,008 small clients](400-nodes-with-1000-clients.md), a few saturated nodes collapsed the cluster, and calls timed out instead of being refused.
Each client derived a share from the latest report of a node. That had four faults:

- **It came late.** It started at 448 ms of queueing and after 3 s, by which time commits outlasted their timeouts.
- **It was stale.** A client heard from a node four times per second, and less often the more it refused.
- **It missed the hot agent.** On 42 VMs, that had 8,000 to 15,000 requests in progress while its store requests queued for 40 ms.
- **Retries bypassed it.** At a share of 3%, a hot node still received 7,000 to 16,000 requests per second, as many as at its normal load.

## Options

| Option | Assessment |
|---|---|
| The node refuses by a rank in each request | Not built. A refusal costs the node its packets, and the other Prepares have left by then. |
| A rate for each client | Not built. [Windows below one request](reported-queueing.md#options) had already failed, because a queue in each of 1,000 clients is long. |
| Relays carry the reports | Not built. Small and unfinalized clusters have no relays, and the model has none. |
| **The node sends its report to eight others, whose replies carry it too** | Chosen. A client then hears about nine times as often, for 160 small messages per second of a throttled node. |

A call outside the share first only waits. A false alarm then costs latency and no failure, so the controller can act early. [Waiting had failed before](reported-queueing.md#one-node-that-suddenly-becomes-slow),
because all calls started at the first good report. Now the share rises gradually, and each call draws again at a random time.

No guarantee depends on a report. It only delays or refuses a call that has sent nothing, and lengthens backoffs and timeouts.

## In the model

The [model](node-admission.md#the-model) had 40 nodes, 220 clients and 3,000 calls/s for 12 s, so a client sent each node 1.4 first requests per second. The report costs a model node nothing, since a real one handles 20 to 100 times as many messages.
Except for the last, the rows use the first constants: no trigger, a target of 100 ms, halving per 30 ms, and no limit on the fall of the share. Cells are the affected calls that were done, refused and timed out, in one run each.

| Variant | A hot key's node at 1.5 times its capacity | A node at 2 times | All at 1.5 times | A node at 3 times for 2 s |
|---|---|---|---|---|
| Before | 1,212; 4,405; **1,808** | 197; 1,239; **1,877** | 2,167; 24,027; **6,493** | 1,099; 363; **484** |
| **The throttle** | 3,607; 3,818; 0 | 1,372; 1,941; 0 | 15,798; 16,889; 0 | 1,946; 0; 0 |
| Without the eight other nodes | 1,568; 5,143; 714 | 463; 2,039; 811 | 9,700; 20,916; 2,071 | 1,375; 571; 0 |
| Retries do not wait | 3,148; 4,260; 17 | 1,476; 1,837; 0 | 15,927; 16,760; 0 | 1,946; 0; 0 |
| Timeouts are not extended | 3,435; 3,990; 0 | 1,087; 2,202; 24 | 15,576; 17,108; 3 | 1,946; 0; 0 |
| **The final constants** (b4e80758) | 3,541; 3,870; 14 | 643; 2,382; 288 | 14,403; 18,271; 13 | 1,946; 0; 0 |

Before, no affected call of the second and third column was done after the first 4 s. The other calls had a p99 of 2,997 and 1,060 in the first two columns, and then of 955 and 238.
The trigger, which [real nodes need](#on-42-machines), costs most in the second column.

- **Wrong guess: stale reports need a low gain.** With halving per 80 to 120 ms, an integral term or a derivative term, the queue passed 0.5 s at the onset, and hundreds of calls timed out. A steep function of fresh reports was as good as any, and simpler.
- **A general overload needs a rule in the client.** The least of a call's shares holds it back, so no single node saw a backlog, and admitted calls had a p99 of over 4 s. A long wait now starts refusals while a third of the nodes are throttled.
  Counting congested windows instead refused healthy calls in 14 of 96 runs of `TestHealthyCallsSucceedWhenShardsReturnAtHighLoad`.
- **Few clients need no share.** The model's tests with 9 and 16 clients passed with their windows alone, and one saturated node did 374 calls instead of 248. So the throttle starts at about 30 clients, not 4.

## On 42 machines

[The rig](hot-keys-on-42-machines.md) has 1,005 new clients, and the hot keys' absolute rates. 100% is 31,500/s. Cells are the failed calls of one run of 8 to 22 s.
The VMs and the other code changed between the groups of rows, so only rows of one group compare.

| Group | Build | `boards`, 100% | `commits`, 100% | `boards`, 160% |
|---|---|---|---|---|
| 1 | No throttle | 40% | | |
| | Only the store's queueing, from 100 ms | 50% | 53% | 59% |
| 2 | No throttle, with [the fixes of the hot agent](latency-makes-work.md) | 0 | 0; 0.4% | 9.5%, collapsing |
| | Also from 2,000 requests in progress, and retries wait; without those fixes | 0.013% | 1.4% | 7.2%, stable |
| | With them | 0.04% | 7.6% | 6.1%, stable |
| 3 | No throttle; phases of 8 to 12 s | 0 | 0.025% | 0.06% |
| | From 150 ms or 3,300 requests, and a stall costs half a level | 0 | 16% | 10% |
| | From 110 ms or 3,700 | 0 | 37% | 29% |
| 4 | No throttle; starved VMs, and overloads of 16 to 22 s | 0.02%; 21% | 50%; 53% | 50% |
| | **A trigger at 250 ms or 5,500; then from 110 ms or 2,400** | 0.003% | 26% | 28% |
| | The trigger at 380 ms or 8,400 | 20% | 38% | 40% |
| 5 | No throttle; quiet VMs, and `commits` for 22 s | 0; 0 | 0 | 0 |
| | The trigger at 250 ms, with a first share of a fifth | **6.5%** | 0 | 0 |
| | The final trigger (3900f7db) | 0; 0 | | At 200%: 23%, and 47,000/s done |

- **Group 1 measured the wrong thing.** It revealed the last two faults of the list above.
- **A throttle that is always on harms a load near the capacity** (groups 2 and 3). One stall of a VM cut a share to 3%. The waiting calls then arrived faster than the normal load, and held the hot nodes at the target, where they are slower than below it.
  Raising the target made that worse. So a high trigger now starts the throttle, and a low target follows. The runs of group 3 also met [jumps of the clocks](latency-makes-work.md).
- **In group 4, the throttle completed 1.6 times as many calls in both overloads.** Of the calls at 160%, 0.9% failed other than by a refusal, against 16%.
- **The 6.5% of group 5** began with a restarted node that led 10 shards, and queued for 317 ms before any throttling. The hot nodes waited for it, and started refusals after 3 s, about when their backlog drained.
  Refusals now start after 3.5 s at the earliest, instead of 2 s. That case was not repeated. In the model, up to 1.3% of the affected calls of the first 7 s now time out, where none did.

The final trigger is 200 ms or 5,000 requests. With 250 ms, the model's slow node completed as few as 3% of its calls in seconds 4 to 8, in 8 of 12 runs under 30%. With 200 ms it completed 31 to 70% in 20 runs.

## Limits

- Flow control still has 11 mechanisms: the throttle only replaced one.
- A hot key throttles all calls of its node, until the node has given up its other shards.
- Waiting calls start in random order, so a few wait for seconds before refusals begin.
- All nodes at 2.5 times their capacity still collapse the model for as long as that lasts: from the third second to the 20th, 3 calls were done. Such a model node handles under two messages per client and second, and copies and probes take most of them.
  With the capacity restored after 6 s, no call failed from 4 s later on.
- A client of 0.5.0 has only its windows for a node of 0.4.0, and one of 0.4.0 ignores the reports. So during an upgrade, the refusals of upgraded nodes fall on the new clients. Reports are forwarded only after `upgrade finalize`.
- **The throttle sometimes refuses far more than the excess.** `TestSaturatedNodeOfSmallClientsRefusesOnlyItsExcess/hot_key` failed in one full check, and then in 2 of 60 runs on idle cores.
  Of about 1,425 calls of a node with 0.6 of the needed capacity, the median run completed 790, and the failed ones 55 to 70. The cause is not known; retries of admitted calls may keep the node saturated. The test's window had been moved from seconds 4 to 8 to seconds 7 to 10. [The cause was found later](bug-throttle-refuses-nearly-all.md).
