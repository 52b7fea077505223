# Watches

## Problem

An open board could only poll. With 2 million open boards, one read per second each is seven times the cluster's whole load of 300,000 transactions/s.
The targets: delivery within three read latencies at p99; 100,000 idle watches per coordinator within 10% of a core and 1 GiB; at most 10% cost to the
writers of a list with 1,500 watchers; bounded memory for a slow watcher.

## Options

Only the last was built. The figures of the others are arithmetic.

| Option | Assessment |
|---|---|
| Push values | A card could overtake its access list, which is on another shard. Ordering them would repeat the read protocol. |
| A Read that waits for a change | Requests pin their keys and end after 2 s. 100,000 watches of two keys would send 100,000 requests/s. |
| Register keys with their versions after the read | It saves a round trip at the start. But the agent must load each key and refresh its versions to compare, and fields have no versions. |
| One-shot registrations | Each change costs a further round trip, since the registration must precede the read. |
| Invalidate at Prepare | It needs no Resolve, but the read would find the version undecided, and need a second invalidation. |
| **Register, then read; invalidate at the outcome** | A registration needs no key in memory and no timestamp. The costs: one more round trip at the start, and every watch of a shard reads again after a takeover. |

The rules are [W1 to W6](../docs/internals/protocol/watches.md).

A committed Resolve may wait 4 ms to share a packet, which is several read latencies. So a Prepare reply says whether a written key is watched, and that Resolve leaves at once.
Clients of 0.4.0 ignore the field.

A watch that retries silently during an outage is stale without saying so, and one that ends makes every application write a retry loop.
So it yields `ErrWatchInterrupted` and continues if its caller does.

The API method is a server stream per watch. A long poll would need no stream, but 100,000 idle watches would then register and read 1,700 times per second.
An idle stream has no keepalive messages for the same reason; the TypeScript client sends PINGs on a connection that carries only watches.

The first watch through a new cluster's coordinator failed with "requires cluster version 5": the coordinator had connected before the finalization, which nodes announce within 250 ms.
A watch now waits up to 2 s for that announcement.

## Why a watch never stays stale

Every snapshot is an ordinary read, so only liveness needs an argument. Let faults end, and let a commit change a selection of a watch.

1. A subscription at an agent that is not the final owner fails a renewal, because replies need an ownership check (W4). So each registration is eventually confirmed
   in a last incarnation, at the final owner A, and a read starts after that (W5). Take the watch's last read, and suppose that it misses the commit.
2. That read was served by A, since earlier owners fail their checks. A read includes every version that A knows as committed when it arrives (R3).
   So A then had the version as undecided, or added it later. An earlier owner cannot acknowledge a Prepare after the takeover, and a key with versions is not evicted.
3. The version leaves that state in one of three ways. A learns the outcome, from a Resolve or at the latest by G1, and invalidates (W2). A reloads the key, because an earlier owner's
   delayed CAS resolved the version, and invalidates; this includes an expired attempt that had committed (G3). Or a committed write overwrites it (G9), and that write overlaps the same names.
4. A write of another name matters only if it creates the item. Each change from absent to existing in A's newest known state invalidates all registrations.
5. The registration was armed then, or already waited for a batch. Either way a batch is formed afterwards, and repeated until it is acknowledged (W3).
   A read starts after its receipt, which contradicts the choice of the last one.

## Size for 2 million open boards

On paper, with 400 nodes, 1,600 shards, 20 coordinators for watches, and three registrations per board: the access list, the list of cards and the title.

| Quantity | Value |
|---|---|
| Registrations per node | 15,000, about 9 MB at the 0.5 to 0.7 KB that the limit counts |
| Memory per coordinator | 100,000 watches take about 1 GiB with two registrations each. Plan for 2 GiB, which covers a failed node. |
| Renewals per coordinator | 500/s for any number of watches: each of 1,600 shards every 3.2 s |
| Renewals per node | 25/s, each with a share of an ownership check. They write nothing. With 200 coordinators, 250/s. |
| Reads | One per change and open board. 30,000 changes/s with three viewers each add 90,000 reads/s. This is the cost to plan for. |
| A hot key | At most 1,000 reads/s after a burst of 2,000, so each of 1,500 watchers of a small item gets a snapshot every 1.5 s, of a page of 200 every 3 s, and of all 1,500 fields every 20 s. By field, only the watchers of the written field read. |
| A failed node | 15,000 watches read once: 750 per coordinator, at most 256 at a time |

Renewals are per shard, not per node, because only the shard's ownership check shows that its agent is not deposed. Their spacing bounds a client's rate instead.
An agent that stops, and a lost connection, cause a renewal at once. A silent failure takes up to one interval longer to notice than for a read.

## Verification

The profile `watches` adds watches to the other profiles. The oracle checks each snapshot like any read. `stale-watch` requires each watch to reach the replay of all commits,
also during a lasting partition if its keys are available. `leaked-watch` requires the agents to forget closed watches and crashed clients.
22,000 seeds passed before the profile included tickets. Scripted tests detect the mutations that need rare schedules.

The audit has a watch workload, through the library and HTTP. A trial opens a watch of sets or of a board, leaves it open for up to 4 s, changes its keys, and waits until it has
reached a later read. Each snapshot is checked as a read that began with the watch, and after the previous snapshot. A watch that is behind for 30 s in which reads succeed is stale.
A later fault can repair a stale watch before that, since it causes a read.

| Run, once each | Snapshots | Ends at a removal | Result |
|---|---|---|---|
| 3 minutes of the default faults, including a killed coordinator; before the change of the coordinator below | 3,846 | 302 | No violation |
| 150 s of overlapping faults with added and drained nodes and rotations, with the thresholds of relays at 1. It did not count relayed messages. | 2,164 | 182 | No violation |
| etcd, 90 s of kills and pauses of agent nodes and coordinators | 1,423 | 134 | No violation |
| An agent that never arms a registration again (`W3.rearm`), 40 s | 161 | 26 | `stale-watch` |

A first run on etcd ended without a violation when an agent node exited during `pause-in-turn`, with nothing in its log. The cause is unknown. The audit now reports the exit status.
`TestWatchWorkloadDetectsPlantedFaults` plants a stale watch, a snapshot that goes back, and an ignored condition.

A review of the TypeScript client by a model found two faults, and each test failed before its fix. Node.js sends no PING after a GOAWAY, so `--max-connection-age` interrupted all
watches of a connection after 10 s; they now move without a notice. And a slow loop could get a snapshot from before an interruption, which seemed to end it; that snapshot is now dropped.

## First measurements

Three storage nodes with 15 shards, one coordinator and the load shared four cores of a busy host.

| Target | Result |
|---|---|
| Delivery within three read latencies at p99 | Met by the library. Three runs of 500 sequential commits: p99 5.2, 3.4 and 4.3 ms from the acknowledgment, against 5.3, 4.5 and 4.7 ms for a read. |
| 100,000 idle watches of two keys within 10% of a core | Met: 1.5% in a coordinator with gRPC streams, and 1.9% in a library process. One sample of 15 s each. |
| The same within 1 GiB | **Missed:** 2,660 MiB resident in the coordinator, and 1,118 MiB in the library process, 18 s after the last watch opened. Each storage node had under 160 MiB. |
| 1,500 watchers by field cost writers at most 10% | Met. 64 writers of a list of 1,500 fields: 4,749, 3,408 and 5,105 commits/s alone; 4,778, 3,416 and 4,880 with one watcher per field. Runs of 3 s, alternating. |
| The same for watchers of the whole list | **Missed** in two of three runs: 3,696, 3,551 and 3,552 commits/s, with 333 to 417 snapshots/s. The watchers decoded on the same cores. |

W6 limited the watchers by field to about 1,000 snapshots/s in total, so a hot key does not meet the delivery target.

## Memory of a coordinator

The following figures are from `internal/verify/watchload`, over gRPC. All processes shared four cores of a busy host.

Each watch had a goroutine. Its stack grows during a read, and Go halves a stack only while less than a quarter is in use, which the frames of Connect's handler prevent.
So a smaller stack could not meet the target. Many watches per stream would change the API, and need flow control for each. Instead an idle watch now has no goroutine:

- `Session.OpenWatch` calls back where `WatchItems` waits. The coordinator then polls on a pooled goroutine.
- `httpserver.ExtendReply` lets an HTTP/2 reply outlive its handler. HTTP/1.1 still needs a connection and its goroutines per watch.
- One call of Connect's handler receives the request, and a second one writes the end of the stream. So only the envelope of a message is written here, for all three protocols.

| 100,000 watches of two keys, resident MiB | Idle | After one change of each | Peak when one of three nodes restarts |
|---|---|---|---|
| A goroutine per watch | 2,660 | | |
| None, first run | 848 | 1,034 | 1,486 |
| None, with one context fewer per watch | 1,012 | 1,260 | 1,637 |
| The same with `GOMEMLIMIT=900MiB` | 803 | 804 | 1,019 |

Idle watches took 1.3 to 1.9% of a core. The live heap is about 3.3 KB per watch. The collector's target is three times the sum of that and the ballast, so the resident size depends on when it last ran,
which hid the gain from the context. While a shard is unavailable, each of its watches has a goroutine again.

32 watchers that received nothing while their values changed by 1 GiB in total kept the coordinator at 210 to 216 MiB.

## Cost to the writers of a hot list

64 writers change a list of 1,500 fields, alternately alone and with 1,500 watchers. Samples of equal settings differed by a factor of two on this host, and no idle machine was available.

| Watchers | W6 | Snapshots/s | Pairs | Mean commits/s, alone and watched | Cost |
|---|---|---|---|---|---|
| Whole list | Counts only bytes | 500 | 3 | 9,883; 5,737 | 42% |
| Whole list | Also one per 256 entries | 143 | 3 | 5,209; 4,365 | 16% |
| Whole list | One per 100 entries | 59 | 3 | 10,982; 11,783 | None |
| Whole list | One per 128 entries | 77 | 27 | 10,185; 8,980 | 12% |
| Whole list | **The same, and Resolves stay batched at the limit** | 77 | 15 | 8,783; 8,094 | 8%, standard error about 7 points |
| One field each | Before that change of Resolves | 1,000 | 6 | 9,195; 8,107 | 12% |
| One field each | After it | 1,000 | 6 | 5,269; 4,815 | 9% |

The means meet the target, but the noise does not establish that, nor the gain from the Resolves. The price is delay: each watcher of the whole list gets a snapshot every 20 s.

Shared reads were not built. Real watchers differ in their condition, so equal requests are rare. One read with the union of the conditions would serve them all, but it must also
merge and advance their sessions, and each snapshot is still converted and encoded for each watcher.

From the acknowledgment, delivery took 0.8 to 1.3 ms at p50 and 2.5, 2.9 and 5.2 ms at p99. A read took 4.2, 4.1 and 5.6 ms at p99 in the same runs.

## What remains

- Measure the hot list on an idle machine. If its writers have slack there, raise `entriesPerInvalidation`.
- The limit on registrations is per shard, not per node. A coordinator charges a snapshot to its budget only after the read, so up to 256 large ones are unaccounted.
- The audit does not use gRPC or the TypeScript client, and no watch has run on PostgreSQL.
