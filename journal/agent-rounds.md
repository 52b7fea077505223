# Rounds of the agent loops, and what else a transaction could do without

## Problem

`boards` ran at 2,617 transactions per second and core at 60,000/s, above the latency limits. [Local changes](cpu-per-transaction.md) had stopped
paying, so this time I counted steps. `perf` on all processes of an otherwise idle 32-core VM gave, as shares of all CPU:

| Part | Share | What it counts |
|---|---|---|
| Agents | 24% | 11 µs per message, with about four messages per agent and iteration |
| Load generator and library | 28% | |
| Writes and reads of the nodes' sockets | 13% | By my estimate 16,000 writes/s from the agent loops of a node, most with one status query |
| The nodes' scheduler | 7% | A wake-up for each of those writes |
| Raft loop, appliers, log and flushes, without sockets | 16% | |
| Allocation; marking and sweeping | 13%; 6% | 56 KB per transaction. These overlap the other rows. |

An earlier attempt to slow the loops had gained nothing. Three loops that each write to seven connections once per millisecond make as many
writes as before: they must also share them.

## Rounds

A busy node now reads its sockets, runs all loops and writes each connection once, every millisecond. Each row is one run of 5 or 8 s, and rows
on one side of the empty one are from one VM. **The hosts changed speed between runs**: the same code gave 2,940 and later 2,601 on the first VM.

| Variant | Rate | Per core | Node CPU (µs) | Commit p50/p99, read p50/p99 (ms) |
|---|---|---|---|---|
| No rounds | 60,000 | 2,618 | 282 | 19/43, 7/24 |
| **Rounds of 1 ms with shared writes** | 60,000 | 2,940 | 247 | 21/45, 9/26 |
| Rounds of 2 ms | 60,000 | 3,115 | 232 | 25/50, 11/31 |
| | | | | |
| Rounds, with a goroutine that reads each socket | 65,000 | 3,066 | 233 | 19/41, 9/23 |
| **Rounds that read the sockets**, before and after that run | 65,000 | 3,220; 3,422 | 216; 204 | 21/47, 10/26; 20/46, 9/26 |
| Those, with rounds of 2 ms | 65,000 | 3,268 | 212 | 28/74, 13/46 |

On eight shared cores, reading in rounds took the nodes from 4.60 and 4.54 cores to 4.32 and 4.30, alternately at a fixed rate.

## The other changes

The A/B runs are three pairs, old and new at the same time on four cores each. Their noise is about 5%.

| Change | Gain by itself | Kept |
|---|---|---|
| One allocation per decoded message | Decoding fell from 3.7% to 2.4% of a profile in the nodes, and not at all in the client. A/B: 280, 302, 283 µs against 287, 304, 277. | Yes |
| The store keeps a written value without a copy (`kv.Operation.Headroom`) | A tenth fewer allocated bytes. A/B: 336, 259, 258 µs against 323, 259, 279. | Yes |
| A hot key's versions are not visited for each ReadAt, state and fold | Those were about 6% of a `peer-mix` profile. A/B: 146, 149, 168 µs against 166, 148, 159. | Yes |
| The search for overwritten versions ends early (G9) | It was 6.5% of a `peer-write` profile with commits older than 1.5 s. A/B, without such commits: none. | Yes |
| A ReadAt uses an earlier ownership check ([O7](protocol-review.md)) | 99% of the ReadAts of `peer-mix` save a quorum round. The latency was not measured by itself. | Yes |
| 512 MiB between the generator's collections, instead of 128 | Not distinguishable from the host's drift. They had come twice a second. | Yes |
| Prefetch instructions for requests, keys and versions | The agents' share fell by 7%, or 2% of all, but both runs were slower. It needed assembly and `unsafe`. | No |
| Reads share the refresh at a raised timestamp | None: the remaining cost is one pass over a hot key's versions per flush. | No |
| The stores of all nodes end their pauses at the same wall clock times | 3,181 per core, between 3,055 and 3,220 without it | No |
| Lazy followers on large machines too | 3,301, within the range of the runs without | No |
| `GOGC=1000` | 3,156, and the p99 did not fall. **I had taken the collector for the cause of the tail.** | No |
| A loop for each shard; rounds of 0.5 ms | 2,939, and 2,900 with both, against 2,948 and 3,057, on a contended third VM | No |
| A thread for each loop; fewer threads; a pause of 4.5 ms | Undecided: the host slowed by 12% during those runs. The first was the worst of them. | No |

So only the changes that remove wake-ups show in the total. Less copying and allocation again gave about what the noise hides.

## Twelve server cores

Jubilee alone, closed loops of 2 s, one run each, on three VMs. The code includes the changes to hot keys that other entries describe.

| Code | `peer-mix`, 2,048 in progress | 8,192 | `peer-write`, 2,048 | 4,096 |
|---|---|---|---|---|
| Before, during a profile | 51,086 | 54,740 | 28,207 | |
| After | 79,458 | 91,398 | 38,268 | 46,639 |
| After, on the same VM, with a loop per shard and rounds of 2 ms | 69,682 | 100,572 | | |
| After, with a loop per shard, on a slower VM | 66,617 | 84,500 | 34,677 | 42,867 |

The nodes then use 10.2 to 10.9 of the 12 cores, so CPU bounds the peak: 115 µs per `peer-mix` transaction. Five times etcd's earlier 22,294/s would need about 95.

## Runs of 30 s

Five of [six runs of 30 s](measurements.md) gave 2,446 to 2,612 per core, no more than the code before on another VM, and the sixth 3,076. The spread of one command shows that the host's speed
changed. But I did not alternate with the old code on that VM, so a cost of longer runs, or of later commits, is not excluded. The one such pair, on the first VM in its slow phase,
was 2,178 for the old code and 2,601 for the new. Rounds add about 2 ms to the median read, and the read p99 is the limit that fails first.

A later comparison settled it. One VM alternated `benchmarks/measure.sh JUBILEE_BINARY boards:50000` on three builds; cells have the runs in order.

| Build | Per core | Commit p99, ms | Read p99, ms |
|---|---|---|---|
| 561a021, before these changes; its first run had 8% steal time | 2,496; 2,492; 2,552 | 129; 41; 35 | 81; 21; 19 |
| 01769ed with `minPacedRate = 0`, so without rounds | 2,660; 2,591; 2,532 | 26; 29; 29 | 13; 15; 14 |
| 01769ed | 3,038; 3,004; 3,079 | 36; 38; 39 | 20; 21; 19 |

Rounds gain 17% per core, and cost 10 ms of commit p99 and 6 ms of read p99. The other changes gain 4% together, and about as much latency as rounds cost. We kept rounds, since throughput per core is the key number.
On another VM, 60,000/s was within limits in three runs: 3,137, 3,254 and 3,421 per core, with commit p99 of 41, 39 and 43 ms and read p99 of 24, 21 and 24 ms.
In one run of 120 s at 50,000/s there, the commit p99 of the seconds that were logged, one in ten, stayed between 29 and 39 ms.

## Steps that stay

- **The second CAS of a key** is about 7% of all CPU, by adding up its parts. Without it a status record could never be collected, and a cold key would store two values.
- **The CAS of Begin** is about 2%. A commit CAS that expected an absent record could be replayed after collection (C6).
- **One CAS for a single-shard commit.** With 30 shards, about 1% of the transactions of `boards` are on one.
- **The check of a status query.** A deposed agent's "undecided" is a true promise below its ceiling, but would hide a commit that its successor has acknowledged.
- **Profile-guided optimization** was not tried again.
