# The messages and second read rounds of hot cards

## Problem

In saturation on 400 machines, the leaders of the most popular cards had twice the packets of the median ([scaling.md](scaling.md#bottlenecks)). Those runs did not count messages
by kind. So we built a latency model: the real agents, writers and generator over simulated time, with mean latencies of 2 ms for a message, 4 ms for an ownership check and 12 ms for a CAS.
It has no processor costs and no queues, and runs read-modify-writes as plain writes. It counts messages and waits; it does not predict throughput.

```sh
go test ./internal/verify/simulation -run NONE -bench BoardsModel -benchtime 1x -model-rate 300000   # 2,000 shards; 3 minutes
```

Beyond its own Reads, Prepares, Begins and Commits, the shard of the top card received half a ReadAt per Read, took part in more status queries than it had Reads, and got a Resolve for each of its own commits.

## Changes

Each row adds one change to those above it. The model is deterministic, and each row is one simulated second.

| Change | Status queries | ReadAts | Resolves | Requests/s, busiest shard | One-round reads | Commit p50, p99 | Read p99 |
|---|---|---|---|---|---|---|---|
| Before | 0.54 | 0.30 | 2.80 | 22,778 | 86.4% | 42.9, 90.1 | 54.7 |
| [One query in flight](status-queries.md) | 0.50 | 0.30 | 2.80 | 20,931 | 86.5% | 42.8, 89.2 | 54.1 |
| [Batches of conditions](contended-conditions.md) | 0.47 | 0.30 | 2.80 | 20,194 | 86.1% | 42.7, 83.8 | 54.0 |
| A Prepare refreshes after its CAS (C2) | 0.38 | 0.34 | 2.80 | 19,165 | 85.5% | 41.0, 76.4 | 54.8 |
| validUntilTs leads the clock (R3) | 0.38 | 0.14 | 2.80 | 19,298 | 86.0% | 41.1, 77.8 | 53.5 |
| The agent raises its read timestamp (R3) | 0.38 | 0.07 | 2.80 | 18,594 | 92.9% | 41.1, 76.9 | 53.4 |
| No Resolve to the status shard (C7) | 0.39 | 0.07 | 2.30 | 16,364 | 93.0% | 41.0, 77.1 | 55.7 |
| The lead follows the CAS latency; four queries to a fast shard | 0.41 | 0.08 | 2.30 | 16,848 | 92.8% | 41.0, 76.7 | 51.2 |

Messages are per transaction, and latencies in ms. The median shard has 1,300 to 1,400 requests/s.

**The wrong guess** was that second rounds come from cold keys that were read too early. The lead removed more than half of the ReadAts, and hardly any second round. The hot key itself needed
it: while its read awaited a status reply, a Resolve brought a commit above r, which might have been acknowledged before the read began.

## On real processes

An otherwise idle 32-core VM, six nodes, `jubilee bench --coordinators 0`, three checked runs each, alternating. *Before* is the same commit with these changes, those of the two
entries above and [the reservation without a conflict](hot-keys.md#the-wasted-first-attempt) reverted. *After* had one query in flight to every shard. Cells are medians and ranges.

| Load | | Transactions/s | CPU per transaction, µs | Commit p99 | Read p99 | One-round reads |
|---|---|---|---|---|---|---|
| `boards --keys 600000 --rate 60000`, 7 s | Before | 59,949 | 353 (348-358) | 46.2 (46.1-48.1) | 25.1 (24.7-25.8) | 93.7% |
| | After | 59,941 | 350 (349-353) | **51.6** (49.3-52.7) | **28.6** (27.4-28.7) | 96.9% |
| `hot-update`, 16 in progress, 2.5 s | Before | 308 (306-309) | 14,522 (14,216-14,746) | 58.2 | | |
| | After | 339 (337-352) | 9,777 (9,316-9,875) | 52.5 | | |
| `hot-put --ids random`, 400 in progress, 2.5 s | Before | 20,798 (20,032-21,963) | 477 (458-490) | 29.4 | | |
| | After | 23,789 (23,326-24,199) | 411 (395-424) | 25.8 | | |
| `peer-mix --keys 200000`, 2,048 in progress, 2.5 s | Before | 84,424 (73,494-84,828) | 263 (262-287) | 49.6 (48.4-58.8) | 39.6 (39.1-48.9) | 30% |
| | After | 83,141 (79,926-83,519) | 256 (251-260) | **68.9** (41.5-113.0) | **78.5** (44.5-116.9) | 44% |

The bold tails got worse, which the model had not predicted. The host also kept the VM waiting twice as long in the runs after the change.
We suspected the single query, and allowed four to a fast shard. **That was not measured on real processes:** no idle machine was free, and six runs on a busy one were all
overloaded. The raised timestamp is the other suspect, since it adds a step to a read that still needs a second round. Each change's gain by itself is known only from the model.

## Safety

**Refresh after the CAS.** C2 exists so that minCommitTs exceeds the commitTs of each write that was acknowledged before the Prepare arrived. The reply takes minCommitTs from the clock, after
the refresh, and the refresh timestamp is still fixed at the arrival. Until the reply the stored version is unacknowledged, and cannot commit. But the ownership check of the CAS now precedes the status
replies. That is the situation of O6, and its [argument](protocol-review.md#arguments) applies: after a doubtful status the Prepare passes another check (`C2.recreated`). An expired version waits for a CAS, and a reload restarts the request.

A Prepare that fails on an unreachable status shard has then stored a version for nothing. So it refreshes first if a version on its keys has a late query.

**The raised timestamp** is the ReadAt that the reader would have sent. The first refresh has fixed minSnapshotTs, which gives recency. The second makes the state final at that timestamp, which the clock has
observed. The reply waits for a ceiling above it, so no successor commits below it, and a doubtful status still causes another check. The agent raises once, so a hot key cannot keep a read chasing commits.

**The lead** promises that no write of a key commits up to validUntilTs. The key has no version at that moment, so each such write needs a later Prepare reply. This agent's reply waits until the clock has reached
the promise (`R3.leadWait`), also after the key was evicted (`R3.leadEvicted`). A successor's clock starts above the ceiling, which bounds the promise (`R3.leadCeiling`). A predecessor's acknowledged versions were in the loaded record.
Recency comes from minSnapshotTs alone. While the key has a version, no promise exceeds the clock, so reads cannot starve the Prepare.

The first version led by half the time to a Resolve. That time includes distant clients and slow shards, and the waits that the lead itself causes. The agent's own CAS latency is what the next write
spends anyway: about one commit in 85 waits, against one in 40 before.

**Resolve** only saves time, and the status agent has the outcome from its commit CAS.

## What failed

Waiting for the Resolve of a version that is probably committing, instead of asking. In the model with 500 shards:

| A query waits while the version's age, in mean times to a Resolve, is | Status queries | ReadAts | One-round reads | Read p99 |
|---|---|---|---|---|
| Never | 0.61 | 0.14 | 87% | 60 |
| 0.5 to 1.5 | 0.42 | 0.29 | 82% | 77 |
| 0.3 to 1.5 | 0.32 | 0.28 | 80% | 85 |
| Up to 2 | 0.07 | 0.68 | 72% | 119 |

The last two rows also doubled the lead. Most saved queries return as ReadAts, as [status-query-or-resolve.md](status-query-or-resolve.md) found. A status agent cannot promise ahead instead:
"not yet acknowledged" is a fact about real time, which no timestamp can extend without trusting a clock.

What remains is a transaction with two hot keys. Its status key can be on only one of their shards, and its read finds them at different timestamps.

## A full record

At 1,024 versions every change of the key woke all waiting Prepares, after the new arrivals. On separate machines the goodput of a hot card then fell to a fifth. Writes now get room in arrival order,
and only those that fit are woken. `go test ./internal/verify/simulation -run FullRecord -v` offers twice the limit: 1,834 commits waited 1,461,642 times before, and 4,069 times after. This changes only when a permitted step happens.
