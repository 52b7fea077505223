# Which server serves HTTP

## Problem

[flow-control.md](flow-control.md#the-coordinator) gave the coordinator its own connection loops for HTTP/1.1 and HTTP/2, although plumbing should be a library call. They had no conformance test, and an
HTTP/1.1 call was no longer canceled when its client disconnected. Three overload targets were still missed: JSON at twice the peak, and the refusal latency of unary gRPC and `Execute` at ten times.

## The slow refusals were the load generator's

`apiload` used a goroutine for each call in progress. At 160,000 calls/s its backlog of those saturated it, and it skipped a third of the calls. Its clients `grpc-frames` and `grpc-batches` now need no goroutine per call.
With the same coordinator on one shared core, one run each at ten times the peak:

| `Execute` | Generator's lag, p99 | Refusal p99 | Goodput |
|---|---|---|---|
| A goroutine per call | 421 ms | 1,410 ms | 45% |
| `grpc-batches` | 1 ms | 35 to 39 ms | 49% |

The goodput was the server's. Encoding the refusals of a message took 8% of its profile, so they are now appended from bytes that were encoded once, and a stream reuses its input buffer.
A refusal then takes about 2 µs, mostly to receive and copy its request.

## Libraries against the own loops

All variants are in 5c5c0b0, which the next commit reverts. An idle 32-core VM. The first three columns are `benchmarks/overload.sh ... coordinator`, and the others are
`jubilee bench --workload boards --keys 200000 --warmup 2s --duration 3s --rate 130000 --max-outstanding 1000 --via VIA`. Two runs, except where a cell has one figure.

| Server | Peak on one core, calls/s | Goodput at twice that, % | Refusal p99, ms | Share of the library, % | Coordinator's CPU per transaction, µs |
|---|---|---|---|---|---|
| JSON, own loop | 8,948; 10,174 | 39-44; 31-36 | 90-121 | 64; 68 | 245; 233 |
| **JSON, net/http** | 8,775; 8,206 | 27; 28-33 | 63-219 | 66; 65 | 266; 262 |
| JSON, fasthttp | 10,537; 9,429 | 35-48; 36-44 | 71-103 | | |
| **Unary gRPC, own loop** | 15,590 | 129 | 18 | 87; 77 | 181; 191 |
| Unary gRPC, x/net's server with its random write scheduler | 7,848 | 26-30 | 3,437-4,107 | 68; 65 | 282; 284 |

- **HTTP/1.1 went back to net/http**, which also does TLS and accepts the connections. The own loop saved a tenth of a coordinator's CPU, but changed the result of no target. net/http cancels a call at a disconnect.
  e07f743 did that in the own loop, with a read that starts after 100 ms.
- **fasthttp** has the cheapest parser, and still misses the target by far. It also buffers a reply outside the budget, and does not notice a disconnect.
- **HTTP/2 keeps its own loop.** The random scheduler avoids the scan of all streams that slowed net/http, and the server still collapses.
- **grpc-go with a tap handle was not built.** Its refusal would be cheap, but [three problems](coordinator-throughput.md#the-cost-of-the-hop-on-an-idle-machine) remain, of which the first breaks JSON over HTTP/2.

The package went from 1,174 to about 1,050 lines. I had expected to delete more: the limits on connections, discarding and shutdown remain.

## JSON over HTTP/1.1 cannot meet the target on a saturated coordinator

At twice the peak, the reads and writes of the sockets alone took 19 µs per request, where a call took 108. Even a free parser would leave r at 0.18, and the goodput (1 - 2r) / (1 - r) below 80%. The measured r is about 0.4.
On loopback a write includes the receiver's TCP processing, which was 17% of the profile, so a real network may do better.

Refusing less often is the only other way, by accepting no further connection. It was not built: a plain client then queues the excess itself, until every request arrives with its deadline almost used up.
The same JSON over HTTP/2 meets the goodput target, so the manual recommends that.

**Not adopted: vectorized base64** (segmentio/asm). In `BenchmarkCodec` on a shared core it saved about 4 µs of each decoding and encoding, of 700 µs per transaction. That does not justify assembly code on untrusted input.

## Conformance

`TestHTTP2PassesH2spec` runs the 146 cases of h2spec. 16 failed at first. Eleven are fixed: frames on idle streams, reused stream IDs, the overflow of a stream's window, a missing `:scheme` and connection-specific fields. The test
gives the reason why the other five do not apply.

One case took over 5 s, and that was a defect too: each reply visited every stream whose window was closed, so 16,384 such streams cost quadratic time, without an API token. Those streams now leave the queue of senders.
The fuzz test also checks now that the output is whole frames, and that no stream continues after its end.

## Results

cbd500f with the copy of 19fc02a, on an otherwise idle 32-core VM whose memory had been touched once. The excess lasts one or two phases, and 70% of the peak follows. Latency counts from the due time.

```sh
go build -o . ./cmd/jubilee ./internal/verify/apiload
PHASE=1s RATES=0,0,2x,10x,10x,0.7x,0.7x benchmarks/overload.sh ./jubilee ./apiload coordinator grpc-frames grpc-batches
PHASE=1s RATES=0,0,2x,2x,0.7x benchmarks/overload.sh ./jubilee ./apiload coordinator grpc-unary json-http2 json
PHASE=1500ms RATES=0,0,2x,2x,10x,10x,0.7x,0.7x benchmarks/overload.sh ./jubilee ./apiload cluster grpc-frames grpc-batches
```

| Bottleneck | Interface, times the peak | Goodput, % | Refusal p99 of a phase, ms | Last refusal after the excess, s |
|---|---|---|---|---|
| Coordinator, three runs | Unary gRPC, `grpc-frames`, 2 | 99, 114, 101 | 15-29 | |
| | The same, 10 | 73, 75, 70 | 24-40 | 0.0 |
| | `Execute`, `grpc-batches`, 2 | 87, 86, **78** | 15-19 | |
| | The same, 10 | **47**, **50**, 63 | 18-36 | 0.0 |
| | Unary gRPC from grpc-go, 2 | 92, 88, 90 | 28-**72** | 0.0, 0.0, 0.6 |
| | JSON over HTTP/2, 2 | 98, 93, 92 | 38-**88** | 0.0 |
| | JSON over HTTP/1.1, 2 | **28, 30, 51** | 48-**438** | 0.1 |
| Cluster, one run | `grpc-frames`, 2; 10 | 105; 91 | 20-**52**; **678-912** | **2.0** |
| | `grpc-batches`, 2; 10 | 103; 101 | 14-**54**; **123-150** | 0.0 |
| | JSON over HTTP/1.1, 2 | 94 | 3-**64** | 0.8 |

Bold figures miss their targets.

- With grpc-go and with JSON over HTTP/2, each phase above 50 ms had a lag of the generator of 23 to 38 ms. The other phases were within the target. These clients were not run at ten times the peak.
- `Execute` has the cheapest calls, so receiving a refused request is about 5% of one. The target needs 4%.
- **Not solved: slow refusals at ten times a cluster's peak.** They were not profiled. The likely cause is that the library refuses a call only after it has a goroutine and is decoded. The next step would be to refuse that share on the goroutine that reads the connection.

The share of the library's throughput, with the `bench` command above. The host withheld 40 to 86 s of CPU time in each round.

| | Round 1 | 2 | 3 |
|---|---|---|---|
| Library, transactions/s | 56,654 | 43,949 | 51,473 |
| Unary gRPC, target 61% | 63% | 73% | 70% |
| JSON, target 63% | **52%** | 64% | **57%** |

JSON had 65 to 66% in the comparison above, when the host withheld 14 to 24 s. It needs more cores than the library, so it loses more to that. Its transactions per core were 48 to 52% of the library's in all five rounds, and 51 to 52% with the own loop.
So the target holds only on a quiet host, and every gain of the nodes lowers the share.
