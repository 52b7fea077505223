# Windows that follow the queueing which a node reports

This replaces the client's part of [flow-control.md](flow-control.md). [request-path.md](../docs/internals/request-path.md#flow-control) describes the result.

## Problem

Each client derived its window for a node from the latency of its own replies. That works with thousands of replies per second. In a large cluster a client gets 5 to 50 from each node, and then:

- **Noise closed windows.** A few late replies left one request, and calls were refused although no node was saturated. `TestSlowAndVariableNodesCauseNoFailure` failed in 4 of 275 runs.
- **Overload decayed.** One request of each client can be more than a node serves. A call also kept its room in one window while it waited for the next, so queues formed convoys, and accepted calls took seconds.
- **A new client learned a wrong normal latency** if it started during an overload.

A node sees all requests, so it can measure what no small client can.

## Method

The [model](node-admission.md#the-model) runs production clients and agents in virtual time, without any gain from batching. *8/160* is 8 nodes and 160 clients, which gives each client the rate per node that 600 have among 400.
Cells are calls done in seconds 7 to 12 of an overload of two times, and their p99. At most half of the 18,000 offered can be done, or 1,800 for 18/9. Each cell is one run; repeats differ by about 5%.
*Jitter* is 18/9 without saturation, with mean delays of 50 ms and of 200 ms on two nodes. Only the chosen design was committed; the others were variants of one file.

## Options

| Design | 18/9 | 8/160 | 8/24 | Jitter: refused of 3,600 |
|---|---|---|---|---|
| Own latency, a window of at least 1 (76ff07d) | 1,287; 4.5 s | 9,459; 3.8 s | 7,845; 2.6 s | 128 |
| Own latency, windows below one request by pausing | 1,530; 3.1 s | | | 724 |
| Reported queueing, with those pauses | 1,418; 3.6 s | | | 0 |
| The window as a function of the report, with no state: 1 / queueing² | 1,668; 3.9 s | | | 0 |
| The same with the fourth power | 1,405; 3.5 s | | | 0 |
| A window of at least 8, and a share of the calls refused above 100 ms | 69; 5.0 s | | | 0 |
| The same with a faster estimate, at least 4, and 50 ms | 1,541; 1.0 s | 8,946; 0.7 s | 8,447; 1.5 s | 14 |
| Also, a call waits only at its fullest window (f25079b) | 1,565; 1.0 s | 8,820; 0.9 s | 8,305; 0.8 s | 0 |
| **Thresholds for real nodes, and 2 s of grace for one slow node** (679e533) | 1,521; 1.4 s | 8,712; 1.3 s | 8,170; 0.9 s | 0 |

- **The report removes the false alarms, but does not by itself control an overload.** That took the share of refused calls, which needs no state in a client and works at any number of them. One random rank per call serves all its
  nodes, so they refuse the same calls. Independent draws would multiply the shares.
- **The estimate must rise quickly.** A moving average lagged by half a second on a shard with few requests, and the queue reached the orphan timeout. It now rises as fast as time passes, and falls at once.
- **The node times its store requests, not the clients' requests.** In an overload most of those wait for a status query, and then give no sample.
- **The client needs a window of its own.** With reports alone, a saturated client completed 0 of 405 calls. With its own delay fed into the nodes' windows it completed 120 to 170, and with one more window 155 to 165.
- **The normal latency must not follow a queue.** It was the least of the last 15 to 30 s, so a queue that is held at "target plus twice the normal" would double in each such period. I found that by reading, and first bounded it by 50 ms.

## Real nodes need longer queues than the model

12 two-core VMs, and four load VMs with 1 or 40 clients each. The builds alternated, three runs of each; later ones have two, and also contain other work. Cells are transactions done per second, and the commit p50 in ms.

```sh
jubilee bench --config cluster.yaml --workload boards --keys 240000 --max-outstanding 65536 --clients 40 --peers ... \
  --phase rate=9000,duration=6s --phase rate=24000,duration=8s --phase rate=60000,duration=10s --phase rate=15000,duration=5s --phase workload=commits,rate=30000,duration=8s
```

| Clients | Offered | 76ff07d | Targets of 20 to 80 ms (f25079b) | Of 40 to 112 ms (24a1fd1) |
|---|---|---|---|---|
| 4 | 24,000 | All; 102-113 | 23,185 to all; **127-256** | All; 79-94 |
| 4 | 60,000 | 31,746-33,902; 746-796 | 35,270-36,980; 232-284 | 39,815; 326, in one run |
| 4 | `commits`, 30,000 | 10,535-14,299; 735-1,073 | 17,690-20,914; 166-447 | 20,680; 341, in one run |
| 160 | 24,000 | 12,780-14,633; 1,053-1,388 | 17,338-18,514; 306-341 | 17,441-18,263; 433-460 |
| 160 | 60,000 | 17,976-19,916; 1,237-1,595 | 25,270-25,942; 412-426 | 24,893; 630, in one run |
| 160 | 15,000, directly afterwards: refused | 0 to 23 | **371 to 2,367** | 0, in one run |
| 160 | `commits`, 30,000 | 10,166-10,930; 951-1,119 | 13,366-14,031; 451-481 | 13,342; 677, in one run |

With the first targets, at most 0.2% of the calls of an overload failed other than by a refusal. The old code had 0.1 to 5%. With 4 clients, no build refused a call in the seconds after the excess.

**Wrong guess: the model's best thresholds carry over.** A real node gets cheaper per request as its cycles lengthen, and reaches its peak with 60 to 100 ms of queueing. Targets of 20 to 80 ms throttled it at two thirds of that.
The higher targets cost latency in an overload, and some timeouts with 160 clients.

One run of 24a1fd1 ended in a panic of the client. The new client-wide window refused a Settle, which has no way to be refused. Operations that end work now bypass all windows, as they had before.

## One node that suddenly becomes slow

On 42 nodes, one that lost three quarters of its CPU caused 5,931 refusals in the 1.5 s before its leaders left. Those calls had 5 s to spare.

| Remedy | Model |
|---|---|
| The calls outside the share wait, and draw again when the report changes | No refusal then. But they all start at the first good report, and 18/9 fell to between 972 and 1,437. |
| Shedding as a state of each window | In a general overload every window must first build its own long queue: 5,604 to 6,674 on 8/24. |
| Refusals only from 450 ms of queueing | 18/9 fell to between 854 and 1,233, and the expected wait still refused 11%. |
| **No refusal in the first 2 s, unless a third of the nodes are congested** | At most 0.1% refused. The price is a slower start of the control when one node stays saturated: with 160 clients, a tenth of its calls in the first 6 s time out. |

## Two errors that were found after the run on 400 nodes

So [that run](400-nodes-with-flow-control.md) lacks these changes, and they have run only on one machine.

**A report misses a queue in one connection.** With 110,000/s offered by two clients on one machine, windows grew to 40,000 requests while their nodes reported 10 ms. A window above 1,024 requests now also follows
the delay of its own replies, as it did before. The windows then stayed below 3,000.

**A slow disk was reported as a queue.** In a test run on starved cores, a single caller was refused. With the bound of 50 ms, a store that takes 500 ms would have refused 97% of the calls for ever. A node now reports
nothing while fewer than 8 requests are in progress, and only then learns a higher normal latency. The share of refused calls also waits its 2 s unless more than three nodes are congested.

| Variant, on 18/9; at least 1,080 must be done | Worst runs |
|---|---|
| Each sample with fewer than 8 requests counts as no queue | 882 of 9 runs. With 16, most runs failed: a model node does not see its sockets. |
| Eight such samples in a row | 980 of 65 |
| **Also, half of a reply's own delay counts once the node reports 40 ms** | 1,307 of 84 |
| The same from 112 ms | 1,112 of 128 |

A reviewer then saw that one wide call alone has 8 requests. The counts now leave those out.
Under the race detector, three tests of the coordinator were then refused, with 200 callers of large values on one node. So the share now applies only with more than three nodes, and the test of many small clients
has six nodes instead of three. Three nodes with hundreds of clients thus have only their windows. A node that reported its number of clients would be the better rule.
A busy client can still see some seconds of refusals when the disks of its nodes become much slower, until few enough requests remain.
Both rules were later replaced: see [many clients](bug-many-clients-collapse.md) and [the normal latency](bug-replication-latency-never-relearned.md).

## One budget per node

The inbox and the requests in progress each had a bound in messages and one in bytes, for each shard. They are now one sum for the node, in which a message costs its size plus 1 KiB. A shard may use all of it, and
is refused only while the node is over the budget and the shard over an equal share. The agent keeps its bound on the number of requests, because the lock queues are sized by it.
No speed gain was expected or measured. Fairness between clients comes from the windows, not from the budget: a larger window has a lower target.
