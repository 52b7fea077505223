# Cache misses in a saturated client

## Problem

The client takes about 100 of the 360 µs of a saturated `boards` transaction. Its profile is flat. The largest function was `Writer.Receive`, with 5% for its own instructions:
it follows pointers from the request's ID to the request and its operation, and each has left the processor's cache since the request was sent.

## Change

The client takes 16 replies at a time, and prefetches one link of that chain for all of them before the next. The table of requests has atomic elements, so this needs no lock.
[An earlier attempt](protocol-cache-misses.md#what-did-not-help) with the same aim had gained at most 2%.

Two generators ran at the same time on the same two cores under `perf record`, with `--rate 9000 --max-outstanding 1000 --clients 1` and `GOMAXPROCS=32`. This is one run.

| | Samples in `ReceiveReplies` | In the decoder, which did not change | All samples | µs per transaction |
|---|---|---|---|---|
| Before | 2,014 | 566 | 11,974 | 189 |
| After | 1,695 | 559 | 11,705 | 182 |

## Why the peak has no larger gain on this path

Unit costs on this VM, with other load on the host:

| Operation | ns |
|---|---|
| A dependent load within 512 KB; 4 MB; 16 MB; 128 MB | 10; 186; 233; 462 |
| Allocating 24; 480; 960 bytes | 31; 141; 259 |

So there is in effect no cache beyond the core's own 1 MB. A transaction's 180 allocations and 47 KB on three saturated nodes cost about 17 µs of 230 by these figures.
In a profile of those nodes, no function of the agent, its host or the codecs exceeded 1.8%, and about 130 of them shared 35%.

At 750 transactions/s per node there were about 500 allocations per transaction. About two thirds were those of Raft and its frames. The agent's largest group was the closures
and lists of each store batch, with about a tenth. [Removing allocations](protocol-allocation.md) had gained nothing before, so I left them.

## Other interfaces

7cc56e11 and the release ran at the same time on the same four cores, three times, with 256 callers, three nodes and one coordinator. The host was busy. Cells are the median transactions per core.

| Build | Library | gRPC | JSON |
|---|---|---|---|
| 8b23ec4e | 2,190 | 1,648, or 0.75 | 1,020, or 0.47 |
| 7cc56e11 | 2,306 | 1,760, or 0.76 | 1,035, or 0.45 |
