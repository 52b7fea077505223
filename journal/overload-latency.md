# Short queues in a deep overload, and none inferred from a slower store

Latencies are p50/p99 of commits in ms. This amends [reported queueing](reported-queueing.md).

## Problem

At twice the peak a review measured 70% goodput and a p99 of 1.4 to 4.4 s. The targets are 85%, and five times the normal p99. [On 42 machines](zones-on-42-machines.md) the p99 was 3.5 s.
But those machines also run at 50 to 100 ms of queueing below their peak, so lower thresholds would refuse calls needlessly. Three known issues had such refusals already.

## What real processes showed

Three one-core nodes on an otherwise idle 32-core VM, checked `boards`, one run per cell. The last 6 s of 9 s at 40,000/s count, after 3 s each at 8,000, 14,000 and 20,000/s.
An experimental build multiplied each report by a constant. At 8,000/s the p99 was 62 to 75.

| Factor | 16 clients: done per second; latency | Refused at 14,000/s | 1,000 clients at 20,000/s; failures other than refusals |
|---|---|---|---|
| Before (two runs) | 9,697; 660/4,530 and 13,442; 515/3,525 | 0, on the quiet host | 4,746; 2,269/4,852; 7,993 and 5,875; 3,381/4,899; 6,282 |
| 2 | 14,412; 250/1,918 and 12,589; 288/2,646 | 0, 0 | 7,247; 523/3,630; 44 |
| 3 | 15,733; 139/574 and 16,857; 133/605 | 2.6%, 0 | |
| 5 | 15,843; 77/211 | **6.7%** | |

**Wrong guess: a shorter queue costs goodput.** In a deep overload it raises it, probably because fewer transactions conflict or time out. It costs only near the peak.

## Design

| Part | Rule | Effect in the [model](node-admission.md#the-model), at twice the capacity |
|---|---|---|
| Severity | A client that refuses over 10% of its calls divides its targets by up to 5, at 50%. | 3 nodes, 16 clients: from 353/701 to 116/256, at 98% of the capacity |
| Newest first | A queue that keeps growing admits its newest call. Once shedding begins, each refusal also removes 8 old ones. | The first 2 s: from 1,249/3,399 to 329/1,070. The next 2 s: from 49% and 2,294/3,465 to 96% and 360/680 |
| Long reports last | A report decays from its whole value, and congestion lasts longer with it. | 8 nodes, 160 clients: seconds 8 to 16 from 6% to 76% |
| Step | A latency that has tripled between two requests counts as normal at once, unless it then keeps growing. | A store that slows by 300 ms: from 1,111 of 2,000 refused to none |

Severity changes nothing until calls are refused anyway. It cannot sustain itself unless a factor of 2 costs a fifth of the throughput, and the earlier measurements on VMs put that at a tenth.

## Result on real processes

The same VM, with three clusters at a time and alternating builds. The later build also has other work, which halves its median at 8,000/s. 36,000/s followed 8,000/s directly, and lasted 10 s.
Ranges cover six runs with 16 clients, and three with 1,000. The host withheld CPU time in the first run of the earlier build.

| | Before | After |
|---|---|---|
| 16 clients, 8,000/s: p99 | 46-155 | 43-96 |
| 36,000/s, last 7 s: done per second | 6,896-12,093 | **14,573-17,550** |
| Median second's p99 | 2,957-4,465 | **236-546**, which is 4 to 12 times that of the first phase at 8,000/s |
| p99 of all 10 s; failures other than refusals | 4,624-4,854; 1,166-9,697 | 715-1,348; none |
| 1,000 clients, 18,000/s against a peak of at least 10,000: done per second | 4,180-5,870 | 7,236-8,002 |
| Their p99; failures other than refusals | 4,919-4,956; 7,016-16,294 | **4,499-4,596**; 1,926-3,874 |

So 16 clients exceed the target for goodput, and meet the one for latency only in their best runs. 1,000 clients on three nodes miss both.
A mild overload is now the worse case: at 16,000/s nearly nothing was refused, so the queues stayed long, and only 12,300 to 14,500 were done.

## What failed

| Attempt | Result |
|---|---|
| The queueing that all nodes report also shrinks the window of the whole client | 18 nodes, 9 clients: from 84% to 50-78%, with timeouts. Its minimum of two requests oscillates. |
| That common report also counts for nodes without a recent one | No gain beyond the noise, in the model or with 1,000 real clients |
| Retransmission timeouts grow by four times the report | It halved the model's collapse, but real processes did not change, and 20 nodes got worse. |
| The whole severity for the admitted share | 18 nodes: 66-68% against 80% with its square root, and 83% without severity. So sparse clients pay about 3 points for half the latency. |
| A step without regard to the time between the requests | With 5 samples per second, a growing queue looked like steps, and 18 nodes fell to 51% for 2 s. |
| Any new peak of a queue counts as growth | Queues of 9 started shedding after an outage. The floor is now 16. |
| Probes of a down shard back off | No gain in the model |

## After an outage

A trace of [the replay](bug-replay-refuses-healthy-calls.md) showed several causes. Runs of its test that failed:

| After this change | Failed |
|---|---|
| None | 19 of 20 |
| A parked commit no longer sends its status query, outside the window. 500 of those had saturated the returning node for 1.5 s. | 8 of 32 |
| A reply's own delay counts for at most twice the report. One that included the outage had counted as 5 s of queueing. | 2 of 60 |
| A call that has yielded long enough still waits while its node reports over 112 ms, for half of its remaining time. | 0 of 100, but 5 of 72 on a later build |
| Instead, no call of an outage of 2 s or more bypasses the window of resumed calls. A failover's calls no longer wait longer. | 3 of 140 |
| Beside new calls, such a call costs four times as much in that window. All clients had seen the same spare capacity at once. | 0 of 180 |

Letting every call wait until its deadline after such an outage failed 5 of 120, with timeouts of healthy calls that had been parked briefly.

## Not reached

- On 42 VMs, 63,000/s had a p99 of 3.1 s, with 28% refused. The refusals name single nodes. Severity applies to all nodes of a client, and whether that cost goodput there was not measured.
- Flow control was to end with half of its 14 mechanisms. The [memory pool](memory-pool.md) joined five, and severity added one.
- **Very small clients react too late.** With 7 calls per second each, 160 clients need 0.7 s to see the overload. Commits then outlast the orphan timeout, and the model does under 10% for 6 s. At four times the capacity it had not recovered after 16 s.
- A gradual slowdown of a link or an outside store is no step, and nothing at the node tells it from a slight overload. It still counts as normal only after 5 to 20 s. Later runs found [a minute or more](bug-gradual-slowdown-refuses-calls.md).
- Clients still learn a normal latency, for the queues in their own process and connections.

## Remaining refusals

Two fixes leave a smaller fault. [The replay after a cut](bug-replay-refuses-healthy-calls.md) still refused a few healthy calls in 2 of 221 runs, until a later fix.
[Slow uploads](bug-slow-connections-hold-budget.md) still refuse other calls until the coordinator resets them, and their test commits only after that.
