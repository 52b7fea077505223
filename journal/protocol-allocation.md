# Allocation in the agent and the writer

## Problem

On three nodes at 6,000 `boards` transactions/s, the agents and their decoding took 37% of a node's CPU, and allocation was a third of that.
No function of the protocol had more than 2.3% by itself. In the client, planning a commit took 8%, mostly to copy its values.
Earlier attempts ([rounds](agent-rounds.md), [CPU per transaction](cpu-per-transaction.md)) could not tell such changes from noise.

## Method

Five runs of one benchmark binary on a busy machine took between 8.1 and 11.3 s of CPU. **Variants that run at the same time on the same core
agree to about 2%**, since they share that core's speed. They also share its caches, which probably raises the cost of memory traffic.

Each figure below is the sum of the user CPU time on three or four cores, including the benchmark's warm-up. Each core ran, for all variants at once:

```sh
taskset -c CORE ./VARIANT.test -test.run '^$' -test.bench NAME -test.cpu 1 -test.benchtime COUNTx
```

The benchmarks include their own stores, requests and replies. A percentage is one of the benchmark, not of a transaction.

## Changes, each by itself

| Change | Benchmark | CPU | Bytes; allocations | Kept |
|---|---|---|---|---|
| Messages refer to the caller's values, and the digest is incremental | `NewCommit` | -12% | 9,240 to 2,968; 12 to 13 | Yes |
| The writer finds requests in a ring instead of a map | `Client/read`; `Client/commit` | -5%; -6% | Same | Yes |
| The agent reuses its lists of submitted store operations | `Cards` | -1.4% | 48,061 to 46,210; 286 to 283 | Yes |
| The agent reuses finished Read and Prepare requests | `Cards` | -3.4% | 46,210 to 39,707; 283 to 271 | No |
| Fewer, larger allocations for replies, versions and status watchers | `Cards` | +0.2% | Same; 283 to 262 | No |
| The agent reuses evicted keys | `Cards` | +0.4% | 46,210 to 43,691; 283 to 280 | No |
| Four times as many idle keys; a quarter as many | `Cards` | +2.5%; -0.4% | 4% fewer bytes; 2% more | No |
| A hot key caches the encoding of each version | `HotList/10000`; `HotPut` | -0.3%; +1.5% | 2% and 5% more bytes | No |
| `Commit` converts its writes in an array of constant capacity | `Client/commit` | +2% | More: the array still escapes | No |

- **Shared values** need a router that has encoded a message when `Send` returns. In-process clusters and intercepted commits still copy, now
  with one allocation per value, which costs `Client/commit` 5%. In a profile of a running client, planning fell from 8.0% to 4.3%.
- **The ring** works because request IDs are sequential. In one profile each, the functions that add, find and remove requests fell from 4.5% to 2.4% of the client.
- **Reused requests** would gain about 1% of a node. Wait lists, timers, guards and locks keep pointers to finished requests, and an ownership
  check marks the tasks that it holds as passed. One missed pointer would give a wrong answer.
- **I expected the number of allocations to matter.** Removing 21 of 283 changed nothing. Reuse paid only where the memory had just been used,
  and an evicted key has not.
- **The cached encoding** had few CASes in which to pay, since a commit takes a few steps in these benchmarks. Keys with hundreds of versions were not measured.

## Cost of real-time order, the lock queue and intent records

Before the changes above, against `e4c8eb3`:

| Benchmark | CPU | Bytes |
|---|---|---|
| `Cards` | +6% | 45,876 to 48,061 |
| `Client/read` | +9% | 5,920 to 7,184 |
| `Client/commit` | +2% | 11,776 to 12,896 |

## Examined and left

- `kv.Operation.Headroom` stays. The engine's table copies a record, but a proposal in flight still uses the agent's buffer. Without the field it would
  copy every record once more, and those are 9% of a node's allocated bytes. Its removal was not timed.
- The writer adds to `abandonedRequests` only when a request ends without a reply.
- The fixed work of `Flush` and the admission mutexes were about 0.5% each, with `GOMAXPROCS=2`.
- Page faults were 0.1% of all CPU after 25 s. They do not explain the time in the allocator.
- The largest remaining copies are in the store: decoding a Raft entry (2.8% of a node), proposing one (2.6%), loading a key (2.4%) and storing it in the arena (4.7%).
