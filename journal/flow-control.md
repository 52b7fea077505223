# Flow control: one queue in a coordinator, one window per node in a client

This replaces the mechanisms of [coordinator-overload.md](coordinator-overload.md), [overload.md](overload.md) and the credits of [node-admission.md](node-admission.md).

## Problem

At twice its peak a coordinator delivered anything from 6 to 113% of that peak. On 400 nodes, 98% of the failures were refusals, and they went on after latency was normal again.
The targets are 80% goodput at twice the peak and 60% at ten times, a refusal p99 of 50 ms, no refusal 1 s after the excess, and at most 5 times the p99 for small calls beside large ones.

## Why goodput fell to 6%

With the coordinator alone on one core, 1.25 times the peak of unary gRPC gave 5%, while the load generator used 1.5 of its 5 cores.

- **6% is 1/16, the floor of the old shedder.** It refused 15 of 16 calls while its queue was late, and the queue never drained.
- **A refusal cost about as much as a call.** net/http starts goroutines for every request, and visits every open stream for each frame that it writes. That scan alone was 18% of the profile, and it grows with the backlog.
- Calls that did start met thousands of runnable goroutines. The library read that wait as a slow cluster, and refused another 12,600 calls after decoding them.

If a refusal costs the share r of a call, goodput at k times the peak is at most (1 - kr) / (1 - r). No rule above net/http can meet the targets, which need r below 17% and 4%.

## The coordinator

| Option | Assessment |
|---|---|
| grpc-go's server | Not built, for the reasons in [coordinator-throughput.md](coordinator-throughput.md). |
| A frame filter in front of net/http | Not built. It must decode and encode every header again, and admitted calls still pay for the scan. |
| Stop accepting connections | Not built. Health checks and new gRPC clients would time out. |
| **Own connection loops, with the parsers of net/http and x/net** | Chosen: `httpserver`. The goroutine that reads a connection takes the decision, and a refusal is a few bytes in its next write. |

Admitted calls start in batches. The next batch starts when a byte through a pipe has come back, which the runtime notices only when it has run out of work. The queue before that is bounded, and a full queue
is the only rule: there is no timer and no state to recover from. The shedder and the read-ahead queues are gone. `Execute` removes refused calls from a message before it decodes the rest.

| Step, on shared cores, one run each | Result |
|---|---|
| Own loops and the queue | Unary gRPC: peak from 5,800 to 9,800/s, and 93 to 105% at twice that |
| Validate an HTTP/2 header only after admission | Ten times the peak: from 41% to 74% |
| A queue of 2, 8 and 16 batches of 64 | 11,400, 11,800 and 10,000/s. 16 was kept, so that 1,000 callers on one core are never refused. 4 batches of 256 gave 6,600/s. |
| One batch while the library refuses most calls | Refusal p99 at ten times a cluster's peak: from 272-1,525 to 123-930 ms, three runs each on 32 idle cores |

**HTTP/1.1 cannot be fixed this way.** Each refusal needs its own read and write, which were 31% of the profile, and parsing adds 11%. So r stays near 0.3. Each waiting call also holds a connection, and a plain client
opens another for every late reply. In several runs that feedback took the client to 10,000 connections and goodput to almost zero.

## The client

The client-wide limit and the credits became one window per node, on the requests in flight and their bytes (`window.go`). The node's own report is used for waits that are no queueing, and for full keys.
A reported queueing delay was not built: it would miss the sockets, the relays and a saturated client, which is where the queue was on small machines.

Calls done in the [model](node-admission.md#the-model) of 18 saturated nodes, of 3,600 offered at twice the capacity. The old code did 1,587.

| Target delay for sparse traffic | Done |
|---|---|
| 500 ms, the first design | 872, 1,036 |
| 250 ms | 979 in one of 20 runs; usually above 1,400 |
| **200 ms** | 1,373 to 1,782 in 60 runs |
| 150 ms | 1,582 to 1,689, but 7 to 18% refused beside nodes with 250 ms of jitter, against 1 to 6% at 200 ms |

**Wrong guess: a high target is free.** It overshoots by a factor of two, a commit then outlasts the agents' orphan timeout, and their queries fill the slow node, outside any window.
These did not help either: the least of the last 2 to 4 samples, faster growth after fast replies, a lower target while shedding, and keeping parked requests in the window.

| Model, one run each | Old | New |
|---|---|---|
| 100 nodes with 50 ms of jitter, a tenth with 150 ms; 20 and 4 clients: refused | 4.2%, 5.1% | 0.25%, 0%, with a target of 250 ms |
| The same with 100 ms on that tenth; commits and reads take 200 ms at the median | | 0.06%, 0% |
| 60 saturated nodes, 30 clients: done; timed out | 8,210; 11 | 8,070; 176 |

The last row is a loss: a window never goes below one request, and credits could. On real processes, `hot-list` at 60,000/s did 23,135/s before and 41,242/s after, one run each on 10 shared cores.

- **A window must count calls that have not started.** 50,000 calls passed an open window, and then waited for the mutexes of the stripes.
- **Go 1.26 shrinks the stack of a goroutine that waits for a mutex in time linear in the waiters** (`adjustsudogs`). That was 83% of a profile, and the process hung for minutes. Refusals now take no lock of the admission.
- **A very short queue while shedding prolongs the shedding.** A closed loop of 2,000 callers got 12,330 refusals in 2 s. The queues now hold 250 ms of replies. That cost recovery time: refusals of the library ended 0.2 to 1.2 s after an
  excess before, and 0.4 to over 2 s after. One shedding state for all nodes changed nothing in two pairs of runs.

### A slow node could reduce a window to one request

`TestSlowAndVariableNodesCauseNoFailure` failed in 4 of 275 runs at bbd341e, with 4 to 18 of 3,600 calls refused. Its jitter is random, and the test is right to fail: no node is saturated.
In three more failures, traced, shedding began because the oldest call had waited for a quarter of its timeout, while the limit was 0.2 to 1.4 requests and 11 to 20 calls waited.
A few late replies in a row remove a sparse client's whole window, and with one request in flight it grows by less than one request per reply.
[Reported queueing](reported-queueing.md) later replaced these windows.

## Overload results

```sh
go build -o jubilee ./cmd/jubilee && go build -o apiload ./internal/verify/apiload
benchmarks/overload.sh ./jubilee ./apiload coordinator grpc-unary grpc-frames grpc json    # or: cluster
```

An otherwise idle 32-core VM whose memory had been touched once, three runs. Each excess lasts two phases: of 1.5 s with a one-core coordinator, and of 2 s with a one-core cluster. Then 70% of the peak follows. Latency counts from the due
time, so it includes the generator's lag. `grpc-frames` is unary gRPC from a cheaper client; grpc-go itself collapsed at ten times the peak.

| Bottleneck | Interface, times the peak | Goodput, % | Refusal p99 of a phase, ms | Last refusal after the excess, s |
|---|---|---|---|---|
| Coordinator, 4517dec | Unary gRPC, 2; peak 7,500 to 8,500/s | 29, 32, 24 | 396-578 | |
| Coordinator | Unary gRPC, 2; peak 15,100 to 16,000/s | 114, 95, 87 | 27-42 | 0.0 |
| | `grpc-frames`, 10 | 65, 69, 69 | **294-778** in the first phase, with a lag of 150-513; then 46-**84** | 0.1 |
| | `Execute`, 2 | 89, 91, 84 | 17-27 | 0.0 |
| | `Execute`, 10, of which only 3 to 5 could be sent | 74, 60, 62 | **1,026-1,752** | 0.4 |
| | JSON, 2 | **38, 48, 38** | 35-**172** | 0.2 |
| Cluster | Library, 2 | 110, 95, 89 | 4-**99** | **1.7**, 1.0, 0.4 |
| | Library, 10 | 104, 98, 94 | 41-**207** | **over 2** |
| | `grpc-frames`, 2 | 131, 85, 104 | 2-**71** | 0.4, 0.8, **1.2** |
| | `grpc-frames`, 10 | 122, 70, 69 | **219-912** | 0.5, 0.4, 0.6 |
| | JSON, 2 | 93, 81, 83 | 4-**116** | 0.5, 0.5, 0.3 |

Bold figures miss their targets. In the library rows the refusal p99 is about the generator's lag. JSON at ten times the peak ran out of file descriptors in the generator. The coordinator rows precede the last changes to the
library's shedding.

## Large calls beside small ones

Four writers of 15 MiB raised another client's p99 to 1.4 s. Large work now waits wherever it would otherwise queue in front of small work.

| Where | Mechanism |
|---|---|
| Client | Large commits share 32 MiB (`writerhost/bulk.go`). |
| Node | Large Prepares share 2 MiB. Every node takes the oldest transaction first, so the Prepares of one transaction run together (`agenthost/bulk.go`). |
| Node | Large replies are encoded beside the event loop, as fast as their connection accepts them (`node/encoder.go`). |
| Coordinator | Large uploads and replies wait for half of the budget (`largecalls.go`). Before, it refused them after their transfer: 4 and 32 writers did 11.3 and 2.3 commits/s on shared cores, and now 7.0 and 10.7. |

The first three together, through the library on 32 cores:

| Heavy callers | e4c8eb3 | With them |
|---|---|---|
| 4 writers of 15 MiB: commits/s; small p99 | 4.4; 1,408 ms | 6.7; 281 ms |
| 32 writers | 0 to 0.3 | 3.0 to 3.5; 570 to 790 ms |
| 16 readers of 60 MiB | 1.0 | 23; 17 to 103 ms |

`benchmarks/overload.sh ... heavy-commits` and `heavy-reads`, with 500 small calls per second, whose p99 alone is 4 to 6 ms. Three runs of gRPC, and one of the others:

| Interface | 1, 4 and 32 writers: commits/s; small p99, ms | 1, 4 and 16 readers: reads/s; small p99, ms |
|---|---|---|
| Library | 15, 25, 26; 41, 48, 51 | 20, 26, 24; 13, 18, 13 |
| Unary gRPC | 10, 20-22, 18-22; 51-58, 68-78, 72-88 | 5, 11-12, 9-11; 44-50, 71-85, 71-86 |
| JSON | 5, 17, 21; 46, 119, 247 | 2, 5, 6; 207, 474, 278, most of it the generator's lag |

Heavy goodput is level. **The p99 is 9 to 18 times its normal value through gRPC, so that target is missed.** Only reads through the library meet it. Writers cause most of the delay without a coordinator too.
Neither remainder has been profiled. A read whose reply has to wait runs twice, and an upload through `Execute` does not wait.

## The cost of the hop

`jubilee bench --workload boards --keys 200000 --warmup 2s --duration 3s --rate 130000 --max-outstanding 1000 --via VIA`, on 32 cores. The host withheld CPU time in all four rounds, least in the first.

| | Round 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Library, transactions/s | 57,869 | 45,186 | 54,720 | 42,216 |
| Unary gRPC, target 61% | 75% | 77% | 69% | 97% |
| JSON, target 63% | 55% | 62% | 63% | 82% |

JSON is at its target at best. Its profile is flat: the codecs of both ends take 11%, and a larger garbage collection ballast changed nothing.
