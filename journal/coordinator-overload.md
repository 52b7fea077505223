# Overload and heavy callers at a coordinator

[flow-control.md](flow-control.md) explains the collapse below, and replaces this design.

## Problem

The clients of `bench` refused excess calls themselves, which no generated client does. Without that throttle, a coordinator at twice its peak did
3 to 20% of that peak over JSON and unary gRPC, refused after seconds, and had not recovered 2 s after the excess. The excess waited in the scheduler and in
socket buffers, where no limit counted it. Large calls could also take the whole byte budget.

The targets were 80% goodput at twice the peak and 60% at ten times, a refusal p99 of 50 ms, and no refusal 1 s after the excess. **They are not met.**

## Method

`go run ./internal/verify/apiload -config cluster.yaml -via VIA -rates R,R,...`: half reads and half commits of four keys. Three nodes, and one coordinator with
`GOMAXPROCS=1` unless stated, so the coordinator is the bottleneck. A bottleneck in the cluster was not measured separately. The 32 cores were shared, at a load average of 12 to 37. The peak
varied by a factor of two between runs, so shares above 100% are noise.

## What a refusal costs

If a refusal costs the share r of a call, goodput at k times the peak is at most (1 - kr) / (1 - r). The targets need r below 17% and 4%.

| µs of CPU, one run with `--max-calls 2` | Call | Refusal before | Refusal encoded in advance |
|---|---|---|---|
| JSON | 213 | 59 | 64 |
| Unary gRPC | 180 | 86 | 41, as one frame |
| `Execute` | 71 | 14 | 15 |

The rest is net/http and system calls. So twice the peak allows 57 to 73%, and no rule can refuse ten times the peak of a CPU-bound coordinator quickly.

## Design

- **One budget** replaces the two semaphores. A call costs its bytes, at least 32 KiB, and must leave four times its excess over that free, up to a quarter of the budget.
- **The wait is measured.** A byte through a pipe passes the same poller and scheduler as a request. An HTTP/2 connection and a stream read ahead, and stamp their input.
- **One rule sheds**, on that wait (`shedder.go`).
- Large requests are decoded on at most half of the CPUs.

## Results

Twice the peak, three runs each. "Before" is seconds 2 to 4 of the excess and "after" is seconds 4 to 6, in separate series, which favors "after". Its first 2 s gave 3 to 44%.

| | Goodput before, % | After, % | Refusal p99 after, ms | Runs without a refusal 2 to 4 s later: before, after |
|---|---|---|---|---|
| JSON | 11, 3, 3 | 6, 25, 104 | 13,275, 385, 76 | 0, 2 |
| Unary gRPC | 8, 20, 13 | 6, 11, 113 | 3,656, 716, 49 | 0, 2 |
| `Execute` | 0, 60, 97 | 118, 64, 145 | 67, 95, 98 | 3, 3 |

JSON at 1.7 times the peak gave 43, 56 and 76%. At ten times, one run each, refusals took seconds on every interface.

Small calls at 500/s have a p99 of 7 to 9 ms on a coordinator with four CPUs. Beside 32 callers whose JSON commits of 17 MiB are decoded and then refused, which loads only the coordinator,
phases of 4 s gave 228, 254, 386 and 1,978 ms before, and 20, 21, 31, 614, 1,351 and 1,429 ms after. The cause of the long stalls was not found. Beside valid commits of 15 MiB the p99 was 402 and
821 ms, and beside reads of 60 MiB 1,292 ms. The new budget refused no small call; the library refused 456 during one stall.

## What failed

- **Credits deadlocked in the library.** Whole phases of 2 s had no success. The first guess, a debt of credits, was wrong: a bound on the debt changed nothing. A call kept one node's
  credit while it waited for the next, in the order of its keys. In the order of node IDs, none of 18 phases was empty.
- **Admitting every fourth call at least**, to guarantee goodput. The queue then grew at 2.1 times the peak, and JSON fell to 14%. It is now every sixteenth.
- **Only the probe.** One HTTP/2 connection limits itself, so the probe was on time while calls waited 4 s.
- **A gate for HTTP/2 calls too.** The gate raised JSON's goodput in 8 of 9 paired phases, but lowered that of unary gRPC in all 9. net/http visits every open stream for each frame that it writes.
- **Charging a stream's messages like calls.** A full budget then ended the stream. Small messages may now exceed it by a quarter.
- **Shedding until the wait stays below 10 ms.** 256 callers in a closed loop never let it. Shedding now pauses after 5 s to test again.

## The write timer is gone

Writes on a busy HTTP/2 connection waited up to 0.5 ms. Both builds ran at the same time against one cluster, in closed loops, five times:

| Calls/s without the timer, against with it | Median | Range |
|---|---|---|
| JSON, which never used it | +7% | -4 to +13% |
| Unary gRPC, one CPU | -6% | -16 to +6% |
| Unary gRPC, three CPUs | -1% | -2 to +2% |

These builds also differ in the admission. With only the timer switched off, four alternating runs on six CPUs gave 8,792/s against 8,615/s.
net/http already wrote only 0.3 times per call under this load. So the removal may cost unary gRPC a few percent.
