# One slow node: credits per node, and timeouts per connection

[flow-control.md](flow-control.md) later replaced the credits and the client-wide limit by one window per node.

## Problem

On 400 machines, throughput fell as the load rose, and one slow node or client caused failures far beyond its share ([scaling.md](scaling.md#bottlenecks)).
The [client-wide limit](overload.md) ignored a node that fewer than a quarter of the calls touched, and above that share it refused calls to healthy nodes too.
Multiplying all timeouts by five at 2,000 shards had only moved the threshold.

## The model

Real processes on a shared machine were too noisy: other work starved the whole cluster. `internal/client/writerhost/model_test.go` runs the production clients,
routing tables and agents in virtual time. A process handles its input in order, at a fixed cost per message, so nothing is saved by batching. Leaders never change.

```sh
go test ./internal/client/writerhost -run 'Saturated|Stalling|Jitter' -v -nodes 60 -clients 30 -rate 4000
```

A client then makes 9 calls/s to each node, as on the 400 machines. *Saturated* means a capacity of half the messages that the process got before. *Stalling* means
300 ms of each second, with a capacity of three times those messages. Figures cover 6 s, after 10 s of saturation. Each is one run; repeats differ by about 4%.

Messages that the saturated node received, with a capacity of about 1,350:

| Code | Reads, Prepares, Resolves | Copies of requests and probes | New probes | Queries of agents and their replies | Calls done |
|---|---|---|---|---|---|
| 561a021 | 0 | 38,183 | 150 | 306 | 0 of 1,767 |
| 868316b | 1,296 | 0 | 0 | 70 | 946; the rest refused |

The old code sent a suspect one copy per shard and client every 10 ms, for as long as the shard counted as down. That is 28 times the node's capacity, so a single stall
was enough for a permanent collapse. With 2,000 shards and the scaled timeouts (400 nodes, 70 clients), the node still got 21,250 copies and completed no call.

## Options

| Option | Result |
|---|---|
| The node sheds by queueing delay | Not built. On small machines the queue is in the sockets and the tunnel, where the node cannot see it, and a refusal costs the packets that are short. The transaction's other Prepares have left by then. |
| The client-wide limit, once per node (65ba155, not kept) | **Failed:** 0 done and 12 refused. Its slots expire after 300 ms, so it became a rate limit above the offered rate. At 6 samples/s it needed seconds for each decrease. |
| Slots that never expire | Rejected on paper: calls that wait for a cut-off shard or a contended key would close the node. |
| **Credits** | Chosen. |

A node is unlimited until its latency exceeds twice its least recent one by the target delay. Then each request costs a credit, and each reply earns the ratio of
target to latency, between 0.25 and 1.5. So the queue stops growing at the first slow reply, whatever the window was, and a client's share may be less than one request.
Only the start of an operation waits for credits. Commits, second rounds and Resolves of admitted work never do, so a refusal leaves no version anywhere.

The client-wide limit now looks at the fastest request of each call, which one slow node cannot raise.

## What each part gains

Each row removes one part from 868316b. Cells are calls done, of those that touch the slow process. *First 10 s* is the transient.

| Variant | Saturated node: first 10 s, then | All nodes saturated: first 10 s, then | Saturated client | Stalling node |
|---|---|---|---|---|
| Offered | 2,950; 1,767 | 40,000; 24,000 | 807 | 1,776 |
| 561a021 | 14; 0 | 221; 0 | 0 | 28 |
| 559f3d6, with [bounded status queries](status-queries.md) | 13; 0 | 231; 0 | 0 | 28 |
| **868316b** | 1,452; 946 | 11,153; 9,839 | 394 | 1,776 |
| Without credits | 143; 0 | 1,128; 0 | 0 | 1,776 |
| Timeouts ignore the gaps between replies | 414; 925 | 3,641; 3,953 | 404 | 1,776, with 7 times the copies |
| Copies go to a node with a backlog too | 870; 909 | 8,559; 9,854 | 394 | 1,776 |
| Status keys do not avoid a congested node | 979; 740 | 11,201; 10,246 | 407 | 1,776 |
| Replies to abandoned requests are no samples | 1,462; 923 | 12,773; 10,131 | 406 | 1,776 |

- Calls that avoid the saturated node kept their p99 of 24 ms. It was 222 ms while status keys could be on that node, and 2,983 ms without credits.
- The last part matters only with short deadlines. At 250 ms, 239 calls were done with it and none without.
- Credits need the bounded status queries. Before those, the agents' queries and their replies took over half of the node, and it had not recovered after 10 s.
- With an exponential jitter of 25 ms per message, p99 was 338 ms with credits and 340 ms without, and nothing was refused.

## Wrong guesses

- **Parked requests are free.** Calls for a shard that was marked down passed without paying, and were replayed together. 1,469 of 1,786 timed out. They now pay at once.
- **Several samples are needed.** Averaging two of the sparse samples completed 4,150 calls in the first 6 s of a saturated cluster, and trusting each one 6,786. A false alarm costs little, since calls wait before any is refused.
- **A reserve of 8 credits would soften false alarms.** It gained nothing under jitter, and a saturated cluster did 7,696 and 6,383 calls instead of 10,014 and 10,253.
- **Nor does dense traffic need a reserve** after a stall. With 25 ms of replies in reserve, a client that stalled for 120 ms had a p99 of 151 ms, against 136 ms.
- **Credits that accrue with time are harmless.** They keep a light load going when the latency has another cause, such as a slow disk. At 2.7 per second for each of 12 clients, a third of a model node's capacity,
  a saturated cluster did 72 calls of 4,800. The rate is now divided by the load.
  The opposite error followed: on six nodes whose cores other programs took, 10 per second refused about three times as many calls as the old code. Small clusters now get 3 to 6 times as much.

## A full key does not show in the latency

With 868316b, `hot-list` overload was worse than before. Above 1,024 undecided versions a key's record is full. The Prepares that found room were fast, the others starved, and reads diluted both.
On 102 machines, the list's node got 18,650 Prepares/s for 10,000 commits offered. So this is the one signal that comes from the server: a Prepare's reply says how full its keys are, and that counts as the load.

An experimental build (227afe3, not kept) selected the signal with `Q` and the target with `DELAY`. An otherwise idle 32-core VM, 6 nodes, 200,000 keys, thirds of 4 s, one run each. The rate is 95% of the peak, and then twice that. Latencies are p50 and p99 in ms.

| Workload | Client-wide signal | Node's target delay | Done before, during | Commits during | Refusals | Lag of the load generator |
|---|---|---|---|---|---|---|
| `hot-list` | Slowest request | No credits | 32,136; 23,930 | 664, 2,974 | 0.3, 492 | 0, 17 |
| | Fastest | 150, and full keys | 60,021; 57,094 | 117, 299 | 0.2, 31 | 0, 10 |
| | Fastest | 50, and full keys | 60,558; 54,225 | 127, 303 | 0.2, 28 | 0, 11 |
| `boards` | Slowest | No credits | 56,820; 56,654 | 276, 1,475 | 76, 140 | 71, 135 |
| | Slowest | 150 | 56,877; 64,804 | 211, 1,789 | 13, 85 | 16, 78 |
| | Median | 150 | 56,794; 56,516 | 364, 3,965 | 35, 325 | 26, 135 |
| | Fastest | 150 | 57,031; 53,591 | 470, 3,375 | 110, 344 | 98, 206 |
| | Fastest | 50 | 56,838; 51,552 | 196, 1,526 | 3, 1,208 | 1, 58 |

Before this work, three runs of 30 s kept 97%, 72% and 100% of the rate with `boards` (871094a, on a contended host, median refusals of 325 to 477 ms), and 94%, 80% and 92% with `hot-list` (e3baad8).

**The slow refusals of `boards` were mostly the load generator's.** Latency counts from the scheduled start, and one goroutine generates all transactions, at 5.6 µs each in a profile.
At 114,000/s on busy cores it falls behind, and the median refusal follows its lag in every row.

The slowest request is the best signal when all nodes are overloaded alike, but it lets one node throttle the calls to all others. So a node with dense traffic, whose mean latency is precise,
gets the target of 50 ms instead. The refusals of 1,208 ms had waited for one node and were then refused by another; such a call is now kept. Those two changes were not timed under overload on that VM.

## Real processes

| Setup | Before | After |
|---|---|---|
| 102 two-core machines, `boards`. The later code has relays and other changes too. | Collapsed from 76,500/s, with a peak of 66,000 | No failure at 127,500/s. 172,400 done of 204,000; 9 failures were not refusals. |
| 18 nodes and 6 load processes on busy shared cores, 1,500/s, one node limited by a CPU cgroup to a quarter of its use. Commits on that node: p50, p99. | 194, 3,684 ms | 95, 864 ms |

Each is one pair of runs. In the second, nothing failed in either, and the other commits had a p99 of 350 and 301 ms.

At 42,000/s on an otherwise idle 32-core VM (a45562e), shards served again 0.06 to 0.08 s after a kill in three runs, and 0.88 s after a pause in one. The others' p99 was at most 1.23 times normal, and nothing was refused.

## Large values

Overload with values of 500 KB collapsed in the old code too. Credits ended that, but those that accrue with time admitted tens of MB per second, so they now shrink with the mean size of the requests.
Three nodes on six shared cores, which served 143 commits/s with 24 in progress. Cells list runs; the first two of each were alternated.

```sh
jubilee bench --coordinators 0 --storage-nodes 3 --workload commits --keys 300 --value-bytes 500000 --keys-per-transaction 4 --warmup 1s --duration 12s --rate 200 --max-outstanding 400
```

| Code | Commits/s | p50, ms | Timeouts |
|---|---|---|---|
| 561a021 | 1, 5 | none, 4,366 | 999, 753 |
| Credits | 83, 81, 65 | 1,252, 1,186, 1,421 | 64, 38, 41 |
| Their rate follows the size | 87, 99, 76 | 410, 537, 597 | 0, 1, 1 |

That is still only 53 to 69% of the peak. Nothing bounds the bytes that are sent before the first slow reply.

## Limits

- A deep overload of all nodes takes about 10 s to settle in the model, because each client needs a slow reply from each node. Calls that queued before shedding began can be refused only after three quarters of their timeout.
- A node that becomes slower by more than the target, for a reason other than load, is throttled for up to 30 s, until its least latency is relearned.
- Each client sends a congested node at least one request per second. One full key slows all shards of its node.
- With sparse traffic a paused node is suspected after up to 500 ms, against 250 ms with the scaled timeouts.
