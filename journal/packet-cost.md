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

- **Reads were not raw.** A transfer above 16 KiB notifies the Go scheduler, which wakes its monitor thread. The size of a read was that of the TLS buffer, which never shrinks. So after one
  large input, every read of that connection woke the monitor. Nodes had the same cost. The first read of a cycle is now limited to 16 KiB.
- **The watchdog** of the event loop fired every 10 ms. It exists for disks and agents, so clients no longer have one.
- **Writers.** Each of up to 32 writers has a timer, which a small client set for almost every call. A client now uses one writer per 32 calls in progress. The gain is within the noise.

## Many connections

`BenchmarkRoundTrip/connections=1000`, with both builds at the same time on each of four cores. The sums include the handshakes.

| | User CPU, s | System CPU, s |
|---|---|---|
| Before | 33.4 | 21.6 |
| A queue of tasks with a constant-time pop; one object for a connection's receiving state; prefetches of it and of the TLS state; reads on the bare descriptor | 30.3 | 21.3 |

The kernel has 60% of what remains, and no function outside it more than 5%.
