# The history checker

## Problem

Every benchmark answer must be checked, on histories of tens of millions of transactions, and a wrong timestamp must not
hide a wrong answer. Recording counts in the headline CPU figure. The workloads have blind writes, deletes, counters and a
list whose members come and go, so states recur and a value does not always identify its write.

All timings are from a 32-core AMD EPYC machine that other builds and tests shared (load average 10 to 32). They are
single runs unless stated.

## Options

| Option | Assessment |
|---|---|
| Search for an order (Porcupine or a solver) | Not built. The search is exponential in the concurrency, multi-key transactions prevent a split by key, and our guarantee is weaker than linearizability, so correct histories would fail. |
| Cycles in a dependency graph, as in Elle | Not built. It needs no timestamps, but must infer each key's write order, usually from appends that reads reveal. Blind puts reveal none, so we would check another workload than the one we time. |
| Replay at the snapshot timestamps that the servers report | Not built. It is the cheapest, but a stale read with a matching stale timestamp passes. |
| Commit versions as a witness, verified from values and real time | Chosen. Verification is a sort and a replay per key. |

A false witness can only cause an alarm. The price is that the checker rejects a history whose values are serializable
in some other order than that of its versions. For Jubilee that is a defect too. It also means that a system which
reports no commit order cannot be checked this way.

## Decisions

- **Reads get a set of positions, not an interval.** The first sketch had one interval per read. "Member absent" recurs,
  so the set can have gaps. Gaps are searched only within the call's real-time window, which keeps them rare, and an
  event's row needs just two atomic words.
- **Each read takes its lowest position.** Everything that a read imposes on later calls of its session is a lower bound,
  so the greedy choice loses nothing. The brute-force test tries all choices and agrees.
- **Real time needs no second sort.** In version order, the running maximum of submission times and the reversed running
  minimum of acknowledgement times both ascend. Two binary searches give a call's window.
- **Versions must be unique across keys.** Two commits with one version would each be checked against the state before
  both, and write skew would pass. A check per key misses that, because their writes are disjoint.
- **Unknown transactions weaken only what they could explain**, and the report counts those observations. Trying both
  outcomes is exponential, and their position is unknown too. Inferring it from the versions that reads report is not
  built: `bench` settles every ID, and the runs below ended with none unknown.
- **Counterexamples are built afterwards**, for 20 events, by replaying their keys again. The main pass keeps no causes.
- **Three shuffles**, by ID, key and session, exchange fixed-size records. Each could become a network shuffle. The key
  stage would then have to receive each event's times and version, and return its bounds.

## Recording: a wrong guess

The recorder has two buffers per processor, each with a mutex. I expected a random choice among them to scale, since
the locks are rarely contended. It did not: each event moved the buffer's cache lines to another core. A `sync.Pool` of
pointers now keeps a processor on its last buffer. Three alternating runs, wall time per event:

| Buffer choice | 1 processor | 8 processors |
|---|---|---|
| Random (`353c8c6`) | 151, 120, 88 ns | 141, 129, 154 ns |
| Last used (`7bf61d8`) | 137, 167, 95 ns | 23, 25, 20 ns |

## Checking speed

Five million synthetic events with 5.5 keys each, over 1.2 million keys:

| History | Wall time | File per event | Allocated per event |
|---|---|---|---|
| One in 30 on a 1,500-member list | 3.5 s | 166 B | 842 B |
| All on a 100,000-member list, partitions in hash order | 15.1 s, with the CPU profiler on | 192 B | 1,288 B |
| The same, largest partition first | 10.2 s | 192 B | 1,290 B |

The last run spent 0.8 s on loading, 0.1 s on IDs, 7.2 s on keys and 2.1 s on sessions. The key stage waits for the one
worker that sorts and replays the list. In the profile, the largest costs were cache misses when an access is decoded
from the file (about 18 of 106 CPU seconds) and the sort of accesses (21). Splitting a hot key by field name, a radix sort,
and copying hashes into the access records are the next steps; none was needed yet.

Twenty million events took 30 s and 47 s, with both runs at once and a load average of 70 to 100. The processes peaked at
18 GB and 22 GB, including the generator's buffer. That is less compact than planned: rows and access records come to
about 230 B per event, and the rest is the file and slice growth that the collector has not yet returned. The scale
target, 90 million events in 5 minutes, needs chunked buffers or several machines.

## Can it fail?

The brute-force oracle compares events pairwise on full copies of the store. Of 15,000 small histories with stale reads
and corruptions, 7,647 were valid, and the verdicts agreed on all. They also agreed in one run of 200,000, and 50,000
correct histories with faults raised no alarm. The one disagreement during development was the
oracle's: it told an empty list from a nil one. `FuzzEvents` ran 1.1 million inputs without a failure.

Three defects were also put into the real system with `go build -overlay`, at `1b17592`. Each ran `boards` for 8 s at
1,500 offered transactions a second, on 3 nodes and 2,000 keys. The machine was overloaded (load average 130), and the
control lost 22% of its transactions to timeouts, which made it a test for false alarms as well.

| Build | Checked | Violations |
|---|---|---|
| Control | 9,463 | 0 |
| The reader never sends ReadAt (R4) | 8,050 | 510 |
| Reads ignore undecided versions (R1) | 8,537 | 765 |
| Prepare ignores false conditions (C3) | 6,210 | 32 |
