# Throughput through a coordinator

## Problem

The targets are 70% of the library's peak with gRPC and 50% with JSON. With about 400 µs per transaction in the library, the extra hop may
cost 170 µs and 400 µs, counting both ends. The unit costs measured before any code gave 200 to 460 µs for a unary call of Connect over
HTTP/2, and 14 to 41 µs for a message on a stream.

## gRPC

| option | |
|---|---|
| Tune the unary path | The profile has no peak: the goroutines of the HTTP/2 server, and a write each for headers, data and trailers. |
| Serve gRPC with grpc-go | Not built. Its unary calls cost 90 to 150 µs, but sharing the port needs sniffing of HTTP/2 connections, and admission would exist twice. |
| A unary batch call | Not built. A read would wait for the slowest commit of its batch. |
| **A stream of batches, `Execute`** | Chosen. The five methods are unchanged, and each call in the stream passes the same admission and the same strict codec. |

A message takes whatever is already queued, so an idle stream adds no delay. The coordinator sends every result before it ends a
stream, which is what lets a final `resource_exhausted` or `invalid_argument` keep its meaning "executed nothing".

**Failed: waiting for a fuller batch.** With 16 or more calls in progress, both ends waited up to 0.5 ms for half of them. Against nodes
that only answer, on six busy cores, three of three runs at 20,000/s then collapsed to about 17,000/s with a p50 of 200 to 400 ms, while all
three without the wait kept up. At 25,000/s one of three collapsed. The cause was not found, and the saving was at most 15 µs, so it was removed.

## JSON

protojson took about a fifth of the CPU at each end, since it handles base64 text rune by rune. Libraries that map JSON to Go structs differ
from it in aliases, integer forms and duplicates, and strictness is part of the API. So `json.go` reads only the canonical form, with the
tokenizer of `encoding/json/v2`, and passes everything else, including every error, to protojson. A fuzz test compares the two.

`BenchmarkCodec`, six values of 500 bytes, one busy core, µs, three runs:

| | protojson | `json.go` |
|---|---|---|
| decode | 66, 63, 65 | 35, 40, 39 |
| encode | 47, 43, 46 | 17, 18, 16 |

I expected a factor of five and got two: reflection and base64 remain.

## First results, on shared cores

`boards` in a closed loop of 256, three nodes, everything on six busy cores, one run of 3 s each:

| interface | transactions/s | share | µs of CPU per transaction |
|---|---|---|---|
| library | 9,981 | | 477 |
| `Execute` | 9,202 | 92% | 537 |
| unary gRPC | 6,055 | 61% | 829 |
| JSON over HTTP/1.1 | 6,872 | 69% | 736 |

Then the nodes became faster, which makes the same hop a larger share. Closed loop of 512, otherwise as above, three alternating runs:

| interface | transactions/s | share of the library in the same round | µs of CPU per transaction |
|---|---|---|---|
| library | 17,059, 17,432, 18,571 | | 305, 257, 289 |
| `Execute` | 15,072, 11,280, 10,470 | 88%, 65%, 56% | 316, 466, 501 |
| unary gRPC | 8,513, 10,157, 10,726 | 50%, 58%, 58% | 621, 532, 493 |
| JSON | 8,007, 9,388, 10,572 | 47%, 54%, 57% | 528, 587, 510 |

Two further runs gave 55% and 46% for `Execute`, and one gave 39% for JSON. **So neither target is shown to hold**; these shared cores are too noisy to
decide it, and an idle machine was not available. Random IDs alone cost the library 10% (one run). A coordinator's profile is flat. Its largest
avoidable parts are the stack growth of each call's goroutine, 6.5%, and the repeated `proto.Size`, 5.5%.

## The cost of the hop on an idle machine

An otherwise idle 32-core VM, six storage nodes and two coordinators. Three rounds, each of all variants in turn, selected by temporary switches.
The VM became faster from round to round, so a share is of the library in the same round.

```sh
jubilee bench --workload boards --keys 200000 --warmup 2s --duration 3s --rate 120000 --max-outstanding 1000 --via VIA
```

| variant | transactions/s | share | median µs of CPU: bench, nodes, coordinators |
|---|---|---|---|
| library | 53,842, 60,530, 65,258 | | 102, 293, 0 |
| `Execute`, before | 43,054, 43,593, 46,332 | 80%, 72%, 71% | 82, 325, 167 |
| **`Execute`, coalesced writes and reused goroutines** | 43,252, 45,337, 48,359 | 80%, 75%, 74% | 77, 329, 150 |
| unary, before: Connect's client | 24,838, 25,622, 25,782 | 46%, 42%, 40% | 194, 439, 342 |
| unary, grpc-go's client | 26,336, 28,820, 29,496 | 49%, 48%, 45% | 122, 416, 320 |
| **unary, grpc-go's client, coalesced writes and buffered reads** | 29,715, 31,682, 33,181 | 55%, 52%, 51% | 113, 393, 287 |
| unary, grpc-go at both ends (prototype) | 42,593, 44,403, 46,377 | 79%, 73%, 71% | 97, 318, 160 |
| **JSON**, unchanged | 32,907, 34,111, 35,872 | 61%, 56%, 55% | 195, 338, 244 |

`Execute` and JSON meet their targets; **unary gRPC misses**. The change of client makes no coordinator faster: it measures what most applications run.
One further run each gave 47,388/s for `Execute` with reused goroutines alone, and 60,992/s for the library with random IDs.

- **Coalescing is below net/http**, in `connection.go`, so no goroutine waits for a batch as in the failed attempt above.
- **grpc-go's server would meet the target, and was not adopted.** The prototype sent every HTTP/2 connection to it, and had no byte budget. Three
  problems remain. It serves whole connections, so JSON over HTTP/2, or a proxy that mixes both protocols on a connection, would be refused. It buffers a whole
  message before the handler can charge it, which defeats `--max-buffered-bytes`. It reports an oversized message as `resource_exhausted`, which tells the
  caller to retry. A second port for small gRPC messages would avoid the first and bound the second.
- **vtprotobuf was not adopted.** In `BenchmarkCodec` on a busy core, it decodes in 6.6 µs against 7.2 to 9.7, and encodes in 0.4 µs against 2.2. That is about 1% of a
  transaction, and its decoder does not check UTF-8.
- **A wrong guess: `proto.Size`.** It takes 0.8 µs, and was 1.3% of the profile this time.
