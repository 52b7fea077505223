# Cache misses in the agent

## Problem

`boards` ran at about 3,150 transactions per second and core at saturation, against a target of 5,000. The aim was a third less CPU in the agent, the writer and
the codecs. They took about 37% of a saturated node, and [removing allocations](protocol-allocation.md) had gained little.

A profile by function put the time in code that does almost nothing. `completeWrite` sets a flag in one version, and took 0.4 µs per CAS. Go maps took 4% of a node.
The agent visits a written key about six times: at the Prepare, its CAS, the Resolve, the rewrite, the eviction and the trimming of its history. Milliseconds pass between two visits,
so each starts with dependent cache misses of [250 ns](roofline.md#unit-costs). The VM has no hardware counters, so this is inferred from the profiles and from what helped.

## Counts

Per transaction, of which half are commits. Three nodes with 30 shards and 400,000 keys ran 10,000/s for 10 s, and the figures are differences of their metrics.

| Event | Count | Needed? |
|---|---|---|
| Commit CASes, each after a Begin CAS | 0.50 | Yes |
| Intent CASes | 1.68 | Fewer with larger batches. They [cost at most 2.5%](takeover-cost.md#measurements). |
| Status queries | 0.08 | Too few to matter |
| Reads with a second round | 0.1% of reads | Too few to matter on three nodes. The 23% on 200 nodes were not examined. |
| Keys loaded and evicted | 3.7 | Two of three keys are not in the agent's cache. |
| Runs of an agent | 3.7 | |
| Frames received, with Raft's | 9.3 | |
| Allocations in the nodes; their bytes | 726; 74 KB | About a third of the bytes are the protocol's. |

The data CASes have no counter. The rewrite after a Resolve is the largest piece of work that no request waits for; I estimate a tenth of all CPU. I found no safe way to omit it. A record that
keeps its version cannot be presumed committed, because an item's version is its exact commitTs, and a delayed CAS can add a version that never committed (G6).
Storing versions in the intent record instead would halve the data CASes, but a key would no longer carry its tentative versions. That was not built.

## Method

Two runs of nearly the same code differed by 10% on the shared machine. So **each of three nodes ran a different build**, in one cluster, under `perf record -g`. Three runs rotated the builds among
the nodes, because the nodes have different hot keys. A figure is the samples in the protocol's packages divided by those in the store's, which did not change. Page faults, system calls and
the collector's own threads are excluded. Two copies of one build differed by 0.7% in the mean of three runs, and by up to 4% in one.

| Load | `jubilee bench --workload boards --coordinators 0 --storage-nodes 3`, and |
|---|---|
| Saturated | `--keys 300000 --rate 30000 --max-outstanding 700`, with `GOMAXPROCS=2` and `GOMEMLIMIT=1000MiB` per node: about 14,000/s |
| Moderate | `--keys 400000 --rate 12000 --tuning 'max_cycle_interval: 2ms'`; the runs for pools, huge pages and profile-guided optimization had 200,000 keys |
| Sparse | `--keys 400000 --rate 2250 --shards 60`, with the limits of the first row. Batches are small, as in a large cluster. |

## Changes, each by itself

Each row compares two builds in the same runs. A later row includes the kept changes before it.

| Change | Load | Without | With | Mean | Kept |
|---|---|---|---|---|---|
| Flat hash tables instead of four Go maps (separate runs, so doubtful) | Moderate | 0.81 | 0.74 | -8% | Yes |
| Those, with prefetches of woken requests and their keys, and the first version inside its attempt | Saturated | 1.22, 1.15, 1.17 | 1.00, 0.96, 1.01 | -16% | Yes |
| Ring lists instead of linked lists; no closure per key operation; a heap sample every 4 MiB | Saturated | 1.00, 0.96, 1.01 | 1.01, 1.02, 0.99 | +1% | Yes |
| The previous row, with prefetches of the hash slots of each message and of the values to encode | Saturated | 1.06, 1.07, 1.01 | 0.97, 0.95, 0.96 | -8% | Yes |
| The host prefetches eight messages at a time; two passes over CAS results | Saturated | 0.96, 0.96, 0.99 | 0.91, 0.93, 0.98 | -3% | Yes |
| Delay queues release ended attempts and evicted keys; prefetches of versions to encode | Saturated | 0.94, 0.91, 0.97 | 0.93, 1.02, 0.88 | +1% | Yes |
| The same | Sparse | 0.43, 0.42, 0.42 | 0.43, 0.41, 0.41 | -2% | |
| After a pause, the agent prefetches its own queues | Sparse | 0.43, 0.41, 0.41 | 0.42, 0.37, 0.40 | -6% | Yes |
| **The first five rows together** (4dcaea8) | Saturated | 1.17, 1.22, 1.13 | 0.91, 0.93, 0.98 | **-20%** | |
| The same | Sparse | 0.46, 0.46, 0.47 | 0.42, 0.43, 0.45 | -7% | |

Two rows are within the noise. The ring lists replace a list and a pool of about the same length, and the eviction's prefetch needs them. The heap samples had taken 0.8% of a node in a profile.
The delay queues no longer retain attempts for 250 ms and evicted keys for 1 s; the effect on marking was too small to measure.

No rule changed. `jubilee simulate --seeds 3000 --paths` prints the same counts before and after.

## What did not help

| Attempt | Load | Result |
|---|---|---|
| After an allocation, prefetch the memory of the next one | Moderate | 0.69, 0.75, 0.75 became 0.70, 0.76, 0.71. |
| `sync.Pool` for requests, read replies and key states, without a proof of ownership, as a bound | Moderate, one run | 0.83 became 0.83. |
| Also for encoded records and lists of store operations | | The cluster stopped committing. I did not look for the pointer that outlived its buffer. |
| Slabs of 32 KB for requests, messages and encoded records (e78d44f, reverted) | Saturated | 0.97, 0.95, 0.96 became 0.93, 0.95, 0.97, and the collector took 2.6 times as long. Dead objects probably keep other slabs alive. |
| Profile-guided optimization, from a profile of three nodes and the client | Moderate | The user CPU of a node rose by 2%. |
| Huge pages for the executable's code | Moderate | The kernel already used them. |
| The engine prefetches whole records and the next free cell (reverted; see below) | Saturated | The store took 4% more. The stall moved into the prefetch, so the number of outstanding misses seems to be the limit. |
| The writer prefetches a request and its operation for each reply | Clients side by side | -2% and 0% |
| 4 writers per client instead of 32 | Clients side by side | -2% and 0% |
| `GOGC=400` | 32 cores, saturated | 3,175 and 3,264 per core, against 3,120 and 3,224; 2,904 in a disturbed run. That is not worth two thirds more heap. |

The engine's change is the part of 7369802 under `internal/storage`. By mistake that commit also has an unresolved merge of the slabs, so it does not build. c17a42f reverts all of it.

- **I expected reuse to beat prefetching.** A reused object is probably as cold as a new one, because a cycle lies between its release and its next use.
- **The agent is not what the collector marks.** A node with `GOMAXPROCS=2` at 750 transactions/s had 300 MB live, of which 230 were the engine's tables, without pointers. Raft entries were 20 MB and the
  agents about 5 MB. Marking took 40 to 60 ms every 10 s.
- **In a sparse cluster the protocol is 17% of a node.** The store takes 40% and system calls 30%, so further work there belongs to the Raft rounds.
- **The client's cost is mostly the scheduler's.** System calls and the scheduler took about 40% of the benchmark's process, and the library a third. With `GOMAXPROCS=2` instead of 32 it took 17% less, in one run.

## The whole system

6fe86e8 against the same commit with all kept changes. They alternated on a 32-core VM with 6 nodes and 400,000 keys, for 3 to 6 s each. Every answer was checked.
In the runs marked *, the host withheld about one core on average, and probably far more for some seconds. Only the last pair is undisturbed.

| Transactions per second and core | Before | After |
|---|---|---|
| `boards --rate 110000 --max-outstanding 2048` | 2,977; 2,814*; 3,192 | 1,565*; 3,120*; 3,224 |
| `boards --rate 60000` | 2,649; 2,346*; 2,835 | 2,080*; 2,860*; 3,069 |
| `commits --rate 80000 --max-outstanding 2048` | 1,629; 1,908*; 2,157 | 2,022*; 2,186*; 2,296 |
| `hot-list --rate 40000` | 3,152; 3,589*; 3,923 | 3,685*; 3,737*; 4,119 |
| `hot-update --keys 20000 --closed-loop 32`, transactions/s | 380; 394*; 444 | 462*; 430*; 416 |

In the last pair, the nodes took 212 µs per transaction instead of 222 at saturation, and 239 instead of 264 at 60,000/s. The benchmark's process took 86 to 98 µs with either build.
The target of 5,000 needs 200 µs for both together. It would be missed even if the agents cost nothing.
