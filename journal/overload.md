# Overload: wait and refuse in the client

[node-admission.md](node-admission.md) later added a limit per node, and made the signal the fastest request of a call.

## Problem

`bench --scenario overload` doubles the rate for the middle third of a run. With `boards` at 5,000/s on three nodes and six busy
cores, goodput fell to 2,604/s, and to 1,136/s after the excess had ended. A refusal took 4.5 s at p99. Agents admitted 8,192
requests each, so queues passed every timeout first. Writers then retransmitted and retracted, and agents aborted live
attempts, which kept the cluster overloaded at the normal rate.

## Options

| option | assessment |
|---|---|
| Lower bounds, or delay-based refusal, in agents | Not built. One shard's refusal wastes the Prepares on the others, and with 5.6 keys a small refusal rate per shard fails many transactions. It cannot tell a burst from overload without a queue of its own. |
| A fixed concurrency per client | Not built. A value that protects a cluster from 400 clients throttles one client of a distant cluster. |
| A window per shard | Not built. With 2,000 shards a client has less than one call per shard, so there is nothing to adjust. |
| A target that is relearned when the limit reaches its floor | Rejected on paper: two clients starve each other in turn and raise their targets without bound. |
| **One delay-based limit per client, and a queue before it** | Chosen. Coordinators use the library, so they have it too. |

**Signal.** Each call reports its slowest request, divided by 50 ms plus twice the least recent latency. Requests that waited for a
down shard or, by the agent's flag, for a conflicting transaction do not count. Otherwise 1,000 writers of one key would throttle
the client. A call's ratio is capped at 4, so a slow shard that few calls touch does not either; the agent's own bound covers that shard.

**Slots expire** after 300 ms. One rule then covers calls that wait for a dead shard, a hot key or their own closure.

**Burst or overload.** At first they look the same, and so does a closed loop with many workers. So the queue refuses nothing until it
holds 6,144 calls or has used a quarter of a timeout. After that it refuses whenever the wait exceeds 50 ms, until a second passes with no
refusal. The price is about a second of high latency when an overload begins.

Wrong guess: an interval without samples has no congestion. On `hot-list`, the saturated shard answered so late that it counted as down,
its replies were not sampled, and the limit grew. Goodput was 1,300 to 1,900/s. A late reply to the original copy is now a sample, and an
empty interval continues growth only if the last one grew. The agent became faster before the next run, so this gain was not isolated.

## Results

An otherwise idle 32-core VM, 6 storage nodes, 400,000 keys, thirds of 5 s, one run each. The first rate is at or near saturation.

| workload, interface | offered | goodput before, during, after | refusal p99 | largest node, before and during |
|---|---|---|---|---|
| `boards`, library | 30,000, then 60,000 | 27,691, 34,197, 31,005 | 284 ms | 1,161, 1,209 MiB |
| `hot-list`, library | 35,000, then 70,000 | 34,800, 35,405, 35,569 | 47 ms | 1,057, 1,170 MiB |
| `boards`, gRPC stream | 30,000, then 60,000 | 31,627, 33,323, 36,898 | 2,832 ms | 1,145, 1,208 MiB |
| `boards`, unary gRPC | 20,000, then 40,000 | 15,717, 14,406, 13,979 | none refused | 1,003, 1,031 MiB |

In the library rows, every failure was a refusal or a step skipped after one. Latency counts from the scheduled start, so it includes the
generator's own delay; the first row ran while the host withheld 76 s of CPU time.

`hot-list` through gRPC streams, on three nodes and six shared cores, delivered 16,147/s at 16,000/s offered and 13,880/s at twice that: refusals
take CPU time from the same cores. They took 31 ms at the median. In that phase 1,164 of 87,425 failures were not refusals: a shard counted as down
for a moment, and the bound on waiting requests was reached. The cause was not found.

With default settings on a real cluster, none of these was refused: 6,000 concurrent commits on distinct keys (1.2 s), 6,000 on one list
(0.4 s), 1,000 closures on one key (4.1 s). Sixteen concurrent commits of 16 MiB took 12 s on busy cores; before this work, none finished in 40 s.

## Limits

- A coordinator can refuse only what reaches it, so callers must bound their own concurrency; `docs/api.md` says so. See the next section.
- HTTP/2 receive windows of 4 MiB instead of 1 MiB gave a refusal p99 of 211 ms against 362 ms on busy cores, within the noise. Not kept.
- The limit counts calls and not bytes, and stays above about 40 calls per client.
- A cluster whose latency varies by far more than 50 ms at any load, for a quarter of the calls, is throttled as if it were overloaded.

## Where calls wait on their way through a coordinator

Through coordinators, refusals took seconds or became timeouts. Temporary timestamps measured the transit from the caller to the handler, and the time in
the handler. `boards` on an otherwise idle 32-core VM, thirds of 3 s, one run each, with a first rate slightly above the peak:

| interface, offered | goodput before, during | transit p50, p99, ms | in the handler p50, p99, ms | the excess |
|---|---|---|---|---|
| `Execute`, 50,000 then 100,000 | 50,186, 39,364 | 194, 891 | 32, 319 | none refused; timeouts |
| unary gRPC, 35,000 then 70,000 | 18,041, 19,420 | 1,201, 4,717 | 9, 31 | none refused; timeouts |
| JSON, the same | 23,872, 19,465 | 10, 308 | 140, 987 | refused in 752 ms at p50, 2,380 at p99 |
| JSON with the first rule below | 27,956, 24,936 | 3, 766 | 96, 666 | refused in 76 ms at p50, 420 at p99 |

With gRPC the connection saturates before the cluster does, so the coordinator sees no overload. With JSON it refuses within 1 ms, but a refusal costs
an HTTP exchange. Both need a decision in the caller. The Go client of `bench` has two rules, in `internal/server/coordinator/throttle.go`:

1. After each refusal by the coordinator it refuses up to 8 calls itself, within 100 ms, and at most every second call.
2. It keeps at most 1,024 calls in progress while successful ones take more than 50 ms on average. A fixed bound would let calls that wait for a down shard block the others.

**Failed: bounding the calls sent after the newest one that has ended.** That assumes a FIFO connection. In two of three runs some calls overtook the others, which then waited for 4 s.

Three nodes, one coordinator and one client on 18 busy shared cores, in the middle third. Each line is one run:

| interface, offered | rules | goodput before, during | refusal p50, p99, ms | timeouts |
|---|---|---|---|---|
| unary gRPC, 6,000 then 12,000 | none | 4,137, 3,741 | none refused | 14,984 |
| | none | 3,286, 3,472 | none refused | 15,989 |
| | both | 2,777, 3,778 | 1.0, 16 | 0 |
| | both | 3,128, 3,411 | 1.2, 27 | 0 |
| `Execute`, 12,000 then 24,000 | both | 7,054, 7,985 | 2.3, 96 | 0 |
| JSON, 7,000 then 14,000 | both | 6,152, 6,806 | 1.2, 112 | 0 |

Generated stubs have neither rule, and the TypeScript client has only a fixed `maxInFlight`. On a slow cluster, the library's queue also holds the first calls of an overload for up to 4 s.

## A burst on one key was refused by the agent

`TestBurstIsNotRefused` failed in a CI run on busy cores, and then in 6 of 12 processes that shared two cores. A commit on its
home key has two requests on that shard, so the 5,000 calls that the client rightly admitted exceeded the agent's bound of
8,192. The bound is now 16,384, above twice the client's queue of 6,144. The same 12 processes then passed.
