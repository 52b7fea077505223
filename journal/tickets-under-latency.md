# Tickets and synchronized rounds under latency

Latencies are p50/p99 in ms. Every figure is from simulated time. Nothing here has run on a large cluster.

## Problem

Tickets were a cache that load evicted. From 40 ms of queueing on, nodes asked for fewer, commits were no longer ordered (N6, N7), and readers paused the hot keys (V5).
So a transaction cost more just when the cluster was overloaded. [The bug's entry](bug-queueing-disables-tickets.md) lists the single causes.

No test showed it: the scale model never reported queueing, and the model of the flow control has no aggregators or relays.

## Method

The scale model now reports queueing, and has uneven queues and stalls. The *small* setting takes 7 s on one core:

```sh
go run ./internal/verify/scalemodel --rate 5000 --shards 200 --clients 200 --keys 2000000 --hot-key-factor 9.5 --demand-per-ticket 4 \
  --min-timeout 100ms --cycle 4ms --hop 12ms --warm-up 3s --duration 2s --cool-down 100ms
```

The *hot* setting keeps the full rates of the hot keys: `--sample 0.02 --clients 10000`, with the same times, a warm-up of 2.5 s and 1 s of measurement.
Each cell is one run. *Old* has the package `sequencer` of 0.5.0, *constant period* that of efdb0a6f, and *final* that of bdd4015c. In the next two tables, all three have the final agents.

## Tickets

Cells are messages per transaction; required orders; paused writes; commit; read.

| Small setting | Old | Constant period | Final |
|---|---|---|---|
| No fault | 16.7; 3,665; 0; 200/264; 100/253 | The same | 16.7; 3,681; 0; 200/265; 100/257 |
| `--hop 30ms` | 17.5; 4,634; 0; 463/655; 255/807 | The same | 17.6; 4,636; 0; 458/638; 253/831 |
| `--queueing 30ms` | 19.4; 4,256; 0; 640/1,778; 331/1,635 | 19.3; 4,151; 0; 649/1,779; 331/1,606 | 19.6; 5,204; 0; 623/1,659; 337/1,759 |
| `--queueing 50ms --seed 2` | 27.0; 0; 2,361; 585/2,838; 475/4,151 | 20.4; 3,298; 580; 669/2,234; 392/1,878 | 19.7; 5,516; 0; 634/1,729; 403/1,950 |
| `--sequencer-queueing 100ms` | 23.0; 0; 882; 198/574; 164/1,518 | 18.9; 85; 69; 196/575; 106/799 | 17.7; 4,224; 0; **367**/570; 110/566 |
| `--aggregator-queueing 150ms` | 21.9; 399; 640; 203/981; 120/1,401 | 17.8; 1,771; 58; 242/746; 111/757 | 17.7; 4,202; 0; **321**/732; 111/714 |
| `--stall 50ms` | 16.7; 1,919; 0; 217/337; 103/266 | The same | 16.8; 3,781; 0; 223/306; 104/273 |
| `--stall 150ms --stall-interval 3s` | 17.6; 213; 101; 207/984; 110/936 | 17.4; 786; 26; 219/867; 112/950 | 17.1; 3,860; 0; **259**/864; 112/906 |

With `--min-timeout 500ms --duration 5s`, and failed calls of 25,000 as the last figure:

| Stalls; seed | Old | Constant period | Final |
|---|---|---|---|
| 300 ms every 3 s; 1 | 21.2; 2,172; 169; 531/4,268; 261 | 21.4; 2,001; 111; 493/4,270; 226 | 20.2; 11,051; 0; 297/3,690; 67 |
| The same; 2 | 20.7; 317; 1,399; 234/2,797; 11 | 20.4; 554; 884; 237/2,871; 17 | 19.2; 10,937; 0; **290**/2,281; 1 |
| 100 ms every 0.7 s, and `--queueing 10ms`; 1 | 19.1; 583; 503; 384/1,381; 0 | 17.9; 692; 107; 381/1,373; 0 | 17.7; 10,320; 0; **460**/1,026; 0 |
| The same; 2 | 23.5; 0; 4,915; 339/2,165; 15 | 19.2; 74; 2,054; 327/1,907; 5 | 18.7; 8,548; 0; **463**/2,007; 2 |

In the hot setting, 100 ms at the sequencer's node cost 45.2 messages and 134,970 paused writes per second with the old code, and 27.4 and none with the constant period. Without a fault, it has 22.7.

**The constant period has most of the gain in messages.** The later changes remove the remaining pauses, and shorten most tails. **They raise the median commit,** by up to 85%, because contended commits now wait for slow tickets.
I kept that: a wait uses no processor, and pauses and refreshes do.

| Change | Reason |
|---|---|
| In a large cluster, N7 continues up to four times round 1, and 250 ms more than it. Other commits wait only up to 150%, as before. | One threshold switched everything off together. |
| N7 needs half of about 20 tickets to arrive above the clock. | A Commit with a requirement needs only one such ticket within 0.5 s. |
| A pause of N7 lasts 0.5 s, and doubles to 8 s while aborts recur. | With a constant short pause, a status shard whose tickets stay late would abort a large share of its attempts, by calculation. |
| A sample of a ticket's age counts up to two periods above the current bound. | A lead that a stall raises comes too late for it, and delays every commit. |
| An aggregator asks only for its nodes' lead. | Its own age is part of theirs, and kept the lead high after they had left it. |
| A node has a fixed second aggregator. | The old rotation dialed another node every 80 ms on all nodes while the sequencer stalled. |

Four of them by themselves, at a5cbe02c, in the four runs of the second table. Cells are messages; required orders; missed orders; median commit.

| Without | 300 ms; 1 | 300 ms; 2 | 100 ms; 1 | 100 ms; 2 |
|---|---|---|---|---|
| Nothing | 20.3; 11,080; 2; 295 | 19.3; 11,252; 29; 290 | 17.7; 11,246; 7; 487 | 18.5; 9,165; 246; 456 |
| The limit on an age's sample | 21.1; 3,869; 181; 575 | 20.9; 3,869; 350; 400 | 18.0; 5,551; 406; 431 | 18.7; 1,202; 321; 342 |
| Probes, and the turn after 80 ms | 20.6; 10,887; 15; 299 | 20.0; 10,369; 34; 335 | 17.8; 11,391; 36; 486 | 18.6; 8,534; 339; 471 |
| The short pause | The same | The same | 17.7; 6,144; 10; 423 | 18.5; 7,282; 247; 425 |
| The longer delay for N7 | 20.3; 10,068; 2; 297 | 19.3; 9,462; 38; 288 | 17.6; 4,660; 1; 436 | 18.3; 1,399; 49; 344 |

The limit on a sample gains most, which I had not expected. **The longer delay is the doubtful change:** here it keeps N7 on, but saves no messages. In the hot setting with the last column's stalls, it gave 28.4 messages and 553/2,497 instead of 29.2 and 608/2,672,
and with 150 ms at the sequencer no difference. It is kept for a slow sequencer beside fast rounds, as in the first table. `MaxContendedDelayPercent` 0 removes it.

**What failed.**

- **No backoff at all** failed `TestSaturatedNodeGetsOnlyWhatItCanServe`: the saturated sequencer of a cluster without aggregators completed 187 of 638 calls instead of about 400. Those tickets are limited by demand, so a cap on the period does not help.
  Such a node now needs four times the demand per ticket, unless it orders commits. That gave 362 to 401.
- **My first comparisons under stalls were noise.** The stalls came from the same random source as the latencies, so each build got others.
- **A longer lookahead of R3** (200 ms instead of 50) saved only 0.1 to 0.3 messages in the small setting, and is not kept.

## Pauses of V5

A pause interval began only for a conditional write, or after a pause of over 100 ms. Each key had its own phase, and a round waits only once. So the rounds that one hot key had deferred paused the others at any time.

Now every delayed write starts an interval, whose period is 3 to 6 times the pause, or 8 to 16 times for a conditional write, and at most 0.52 s. It ends at a multiple of that period on the logical clock, like the barriers of feeds.
A pause that begins late may also last for 0.75 s, since a canceled round has paused the writes in vain.

With `--outage 1h`, so without tickets. Cells are messages; paused writes; canceled members; commit; read.

| Setting | Before | Aligned intervals | And the later timeout |
|---|---|---|---|
| Small, `--hop 5ms` | 19.2; 98; 0; 90/132; 74/175 | 18.9; 57; 0; 90/128; 74/162 | The same |
| Small | 20.4; 420; 0; 189/335; 164/910 | 20.2; 369; 0; 191/325; 164/759 | The same |
| Small, `--hop 30ms` | 24.4; 2,263; 1,191; 465/1,026; 385/2,580 | 23.5; 2,156; 568; 464/1,002; 371/2,419 | 23.3; 2,606; 106; 463/1,043; 377/2,335 |
| Hot | 34.5; 76,126; 0; 390/521; 296/1,420 | | 33.2; 45,547; 0; 291/497; 287/1,166 |

The first column also has other request IDs, and so other random latencies. Its small differences are noise.

**The bound is not strict.** One round per period pauses a key for at most a third of the time, if the pause is below 175 ms. Rounds that start together end at different times, and longer pauses take a larger share,
because a member cannot wait for longer than its timeout allows. A strict bound needs the reader to wait instead, and a new field for that.

## The model with flow control

`internal/verify/overloadmodel` has the production clients and agent hosts. Its capacity is 1,000 calls per second at the cost without queueing. It offers 700, 1,400 for 8 s, and 700.

| Tickets | Flow control | Runs | Done per second in the overload | Messages per call; 14.2 before | Required orders per call 3 s afterwards; 0.25 before |
|---|---|---|---|---|---|
| Old | 22a18312 | 4 | 625 to 688 | 19.8 to 21.3 | 0 to 0.04 |
| Final | 22a18312 | 4 | 827 to 835 | 16.5 to 16.7 | 0.30 to 0.31 |
| 86f66a93 | That of 0.5.0 | 20 | 854 to 910 | 15.5 to 16.2 | 0.30 to 0.31 |

The mutation `N1.period` restores the old backoff, and the test fails with it. Its relays are only a hop and a cost: it does not run package `relay`.

## Safety

No proof changes. [Steps 1 to 8](tickets.md#safety-argument) hold for any times and targets of the requests.

- A probe takes a request number like any other, before it is sent. Its ticket is dropped, like a lost answer.
- `has_other_abort_cause` only selects whether an agent requires order of *later* attempts. Without the field, from an older agent or client, an abort counts as before.
- V5's argument relies on no pause and no timeout. A member still waits once, for at most two thirds of its timeout, and a pause still ends within that timeout.

## Open

- **A transaction still costs more under uneven latency.** In the hot setting, `--queueing 20ms` gives 29.6 messages instead of 22.7, with N7 on and no pause. ReadAts rise from 1.1 to 3.7 per transaction,
  probably because the shards of a read answer further apart than R3's lookahead.
- Among 40 nodes, the lead follows one slow node, so the contended commits of all wait for it. Among 400 it does not: the median commit took 220 ms with one slow aggregator.
- A node that is much slower than the others cannot order its commits. Each agent learns that from its own aborts.
- Nothing moves the sequencer off a slow node.
