# Closures: identity, contention and what a read exposes

## Taking turns after a conflict

With plain retries, every closure that read a hot key before the winner committed runs again. After a
conflict a closure now asks the key's agent for a turn before it reads. `BenchmarkHotUpdate`, 128
goroutines on one key, in-memory store, `-cpu 4`, busy shared VM, alternated:

| | µs per commit | allocations per commit |
|---|---|---|
| backoff only (`is_contended` never set) | 186, 218, 186 | 411 to 451 |
| queue at the agent | 77, 78, 76 | 158 to 159 |

The in-memory store has no commit latency, so this measures wasted work, not the rate of a real cluster.
Turns on several shards can deadlock; the agent's turn timeout breaks that, at a cost not measured here.

## The ID is needed before the writes are known

A turn is held under the transaction ID, and the ID fixes the status shard. A generated ID starts on a
key of the first read. Before the first attempt it moves to the hottest written key, keeping its time
and so its priority; the turns of the old ID are then released separately. From then on it is fixed.

## Existence in a field read

A read of named fields ignores writes to other names, yet such a write can create the item. The first
version sent a second read whenever a field read found no item. That was removed: the agent can tell
locally when existence is in doubt, with no extra round. The commit still has to validate existence,
and a condition on the whole item conflicts with every member change of a list. So it is added only if
the closure could see `Exists` and no selected name exists; `GetField` never exposes it.

## A closure can fail because it has already committed

A retry under the same ID sees its own writes, and may return "already exists". Reporting that as not
committed would be wrong. So a closure's error settles a caller-supplied ID first, and a committed ID
turns the error into success. The cost is that the ID cannot be used again.

## Three error classes, not two

"Not committed" for a refused retry would hide an earlier unknown outcome of the same ID. So
`ErrNotCommitted` needs a final status record or an ID that nobody else knows, and a refusal of a
caller-supplied ID matches neither class, unless the session already holds that ID as unknown.

## Turns for large closures and for API callers

Two cases still starved. A closure learns one contended key per restart, so one that reads 1,000 keys met another changed key in each run. It
now reserves every key from its fourth run on. And a caller of the coordinator API had no closure, so its update of a busy key retried on a version
condition until it was lucky. That was the cause of the commits of 2 to 4 s at saturation: `boards` draws the card of an update uniformly, and sometimes
gets a hot one. `Read` now takes `reserveForTransactionId`, which joins the same queue of turns.

Three nodes on six busy cores, one run of 6 s each:

| Workload | Version | Commits/s | Commit p50, ms | Slowest commit, ms |
|---|---|---|---|---|
| `hot-update --via grpc --max-outstanding 200` | before | 48 | 1,872 | 8,503 |
| | after | 101 | 1,958 | 2,198 |
| `boards --keys-per-transaction 1000 --value-bytes 10 --keys 50000 --max-outstanding 8` | before | 13 | 67 | 4,293, and one failure |
| | after | 27 | 64 | 2,884 |

[width.md](width.md#closures-of-1000-keys) has the later work on such closures. Reserving every key from the first run was not tried: it would delay blind writes behind each uncontended closure.
