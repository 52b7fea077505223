# Checking real-time order

## Problem

The contractor could see the card without a token, and neither the history checker nor the audit reported it. Both asked only for one serial order that explains
every answer. The leaking read has one: the versions put the card before the removal. The [fix](real-time-order.md) leaves such versions in place, so the check cannot forbid them.

## Options for the history checker

| Option | Verdict |
|---|---|
| Require versions in real-time order | Wrong: it fails correct histories. |
| Add real-time edges, and search for a cycle | That is strict serializability, which is not promised. A blind write observes nothing. |
| Replay the keys again until the submission times stop spreading | Not built. Chains pass through hot keys, so each round would repeat much of the replay, and of the exchange between peers. |
| One edge from each observer to each concurrent conditional writer | Not built. It is quadratic in the queue of a contended key. |
| **Two times per event, and a separate pass for chains** | Chosen |

The replay of a key gives each event the latest submission that it sees and the earliest acknowledgement that it misses. Both come from prefix maxima that existed already.
A chain matters only through a commit that saw something submitted after itself. Those are few, so every peer receives all of them, and repeats that until no time rises.

Across machines, a submission is a lower bound of true time and an acknowledgement an upper bound, so a clock error cannot cause a report. It can hide one, because the card follows the
removal within microseconds. The benchmark's direct assertion covers that: the card carries the ID of the grant.

The check is exact when each read identifies one state, and then agrees with a brute-force search on 4,695 histories, 133 with a direct violation and 21 with a chain.
`BenchmarkCheck/boards`, with a million events on two cores of a busy machine, took 3.9, 3.7 and 3.8 µs per event before, and 4.2, 5.3 and 3.5 µs after. It allocates 3% more.
`jubilee check` of a recorded `boards` run with 538,000 transactions took 5.2, 5.0 and 5.6 s of CPU before, and 5.3, 7.2 and 5.3 s after.

## What finds the leak in 233160d

The benchmarks had `--storage-nodes 3 --faults all --seed 1`. Each row is one run.

| Traffic | Flags | Violations of P7 |
|---|---|---|
| `boards` | `--rate 2000 --keys 20000 --duration 300s` | **0** |
| `boards`, through `library` and `grpc` | `--rate 200 --keys 1000 --keys-per-transaction 1 --duration 420s` | 2 and **0** |
| `contractor`, through `library`, `grpc`, `grpc-unary` and `json` | `--rate 40 --keys 1000 --keys-per-transaction 1 --duration 40s` | 14, 2, 5 and 3 |
| The audit | `--duration 30s --clients 10 --bulk-percent 1 --snapshots --fault-time 1s` | 5 reads, 1 export and 1 backup |

The checker and the direct assertion reported the same counts. The last two rows pass on cbe3d70, and the two runs of `boards` through the library on f8f78ff.

Wrong guesses:

- **That tokenless steps in `boards` would do.** Its traffic carries a clock to every shard within milliseconds, hence the workload `contractor`. The audit found its cases on an idle cluster,
  just after a graceful stop. For a snapshot, that stop must fall between the pin and the scan.
- **That a closure's read of named fields has a current version.** The first runs also reported P6, nine times. A later read of a closure validates only the values of such fields,
  so after the deletion of an absent field the version is outdated. The benchmark now records those reads without a version.

No run on real processes has shown a violation through a chain alone, or through the conditions of a commit. Both need one Prepare to be delayed past two whole commits.
The traffic contains such attempts, but only the simulation forces them.
