# The cost of a packet, and of a small client

## Problem

With 1,000 clients, almost every request and reply is a packet of its own. A packet in each direction cost a saturated node about 35 µs, and the peak was 0.55 of that with 16 clients.
A client with 300 transactions/s, as on an application server, took 940 µs of CPU per transaction, six times as much as a saturated one.

On this VM, a load that misses the core's own 1 MB cache takes 190 to 460 ns. With many connections, every object of a connection does.

## A small client

`jubilee bench --workload boards --rate 300 --clients 1` with `GOMAXPROCS=8`. All variants ran at the same time on the same two cores, against one cluster, three times.
Cells are the CPU of the benchmark's process in µs per transaction. The host was busy, so compare only within a column.

| Variant | First series | Second series |
|---|---|---|
| Before | 909, 921, 955 | 853, 941, 957 |
| The calls share one writer, and [callers send](callers-run-cycles.md) | 807, 859, 897 | 864, 944, 960 |
| **Also raw reads, and no watchdog** | | 646, 678, 707 |

In a profile, the runtime's monitor thread took 16%, and the goroutines of timers 7%.

- **Reads were not raw.** A transfer above 16 KiB notified the Go scheduler, which wakes its monitor thread. The size of a read was that of the TLS buffer, which never shrinks. So after one
  large input, every read of that connection woke the monitor. Nodes had the same cost. The table's build limited the first read of a cycle to 16 KiB.
  Now every transfer is raw, since none blocks and none exceeds about 256 KiB.
- **The watchdog** of the event loop fired every 10 ms. It exists for disks and agents, so clients no longer have one.
- **Writers.** Each of up to 32 writers has a timer, which a small client set for almost every call. A client now uses one writer per 32 calls in progress. The gain is within the noise.

## Many connections

`BenchmarkRoundTrip/connections=1000`, with both builds at the same time on each of four cores. The sums include the handshakes.

| | User CPU, s | System CPU, s |
|---|---|---|
| Before | 33.4 | 21.6 |
| A queue of tasks with a constant-time pop; one object for a connection's receiving state; prefetches of it and of the TLS state; reads on the bare descriptor | 30.3 | 21.3 |

The kernel has 60% of what remains, and no function outside it more than 5%.

A node also finds the connection of a reply in an array now. The lookup in a `sync.Map` had been 1.1% of a node, on one machine and on 42. The gain was not timed.

## Common ticks

A frame between a small client and a busy relay [waits 20 ms](small-clients.md#small-clients) after the first one in its queue. A round has requests on about five links, of which one nearly always has an empty queue.
So every round waited the full 20 ms, and each link woke the client separately. All links of a client now write at common ticks, 30 ms apart. A round then waits 15 ms on average.

Twelve nodes, each its own cell, in builds whose relays always count as busy. Both builds of the client ran at the same time with 90 transactions/s, which gives a link the 71 frames/s that it has among 400 nodes.
The host was busy. Cells are three checked runs of 10 s, and the writes are from a fourth.

| | Commit p50, ms | Read p50, ms | Client CPU, µs | Writes of the client |
|---|---|---|---|---|
| 20 ms after the first frame | 84, 84, 86 | 43, 43, 43 | 951, 956, 1,040 | 3,808 |
| **Ticks** | 72, 73, 75 | 39, 40, 41 | 825, 854, 902 | 3,873 |

A rerun on 42 machines had this change, but no build without it. Replies keep the first rule: only the last one of a round matters, and it waits 14 ms on average under either.

## Relays in a small cluster

Nodes with one core each, on an idle 32-core VM: `jubilee bench --config cluster.yaml --workload boards --keys 30000 --duration 4s --closed-loop 2000 --clients N`, with 3,000 callers on six nodes.
Three checked runs. The variants of one series ran in turn, and those of the others at the same time on separate cores. CPU is µs per transaction, and writes are the nodes' per transaction.

| Series | Clients; path | Transactions/s | CPU: nodes; clients (medians) | Writes |
|---|---|---|---|---|
| Three nodes, before the changes above | 16; direct | 12,158; 13,060; 14,383 | 209; 189 | 1.0 |
| | 1,000; direct | 5,924; 7,570; 7,254 | 386; 508 | 6.1 |
| | 1,000; direct, and replies wait 15 ms | 8,130; 7,282; 7,571 | 367; 436 | 4.5 |
| | 1,000; one relay per client | 8,528; 7,875; 8,270 | 330; 390 | 2.7 |
| Three nodes, with those changes | 16; direct | 9,874; 10,804; 11,206 | 250; 198 | 0.9 |
| | 1,000; direct | 4,816; 7,235; 7,218 | 386; 478 | 6.0 |
| | **1,000; relays while crowded** | 5,729; 7,754; 8,016 | 349; 353 | 2.7 |
| | The same, and replies wait up to 45 ms instead of 20 | 5,924; 6,896; 7,249 | 395; 343 | 2.2 |
| Six nodes | 1,000; direct | 7,636; 9,037; 8,812 | 625; 725 | 8.4 |
| | **1,000; relays while crowded** | 7,421; 9,918; 9,838 | 556; 464 | 3.4 |

The host delayed the first run of the last two series. With 3,000 callers, up to 8% of the calls of that run were refused on either path, and up to 0.2% in the others.

With one relay, a round of a transaction is one packet in each direction. So a small client now uses relays in any cluster, while replies report at least 60 clients and 10 ms of queueing.
Without a queue the two further hops would only add latency. The rule regulates itself: a client returns to direct requests 2 s after the last such report. Release 0.4.0 serves the envelopes in a cluster of any size.

The peak with 1,000 clients was then 0.58 to 0.72 of that with 16. The relays leave 1.8 packets per transaction in each direction, which is the number of its rounds, and double the frames.

4a7d67cf also has [fewer second rounds](overlapping-queries.md) and other changes. It alternated with the release on three one-core nodes, and both numbers of clients ran at the same time:

| Build | 16 clients: transactions/s | 1,000 clients | Ratio; the target is 0.8 | CPU with 1,000: nodes; clients | Reads in one round |
|---|---|---|---|---|---|
| 8b23ec4e | 8,767; 12,744; 11,079 | 4,983; 7,181; 6,577 | 0.57; 0.56; 0.59 | 426; 569 | 33% |
| 4a7d67cf | 10,896; 11,442; 12,325 | 8,146; 9,576; 9,482 | **0.75; 0.84; 0.77** | 306; 321 | 76% |

[On 42 machines](zones-on-42-machines.md), which used relays before, 1,000 clients still have twice the median latency of 80, and `commits` from them still overloads.

### What I did not build

- **A relay that writes when the client's last outstanding request is answered.** The writes are already at the number of rounds. In a large cluster a link has about six requests outstanding, so the count would seldom reach zero.
- **A third hop for 400 nodes,** from each client to one node. By calculation a node would have 6,100 packets/s in each direction instead of 6,200, since its 39 links to other cells replace its 100 to clients.
  With cells of 20 and waits of 10 ms on all links between nodes it would have 4,200, and a round would take about 20 ms longer.
