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
| Renewals per coordinator | 500/s for any number of watches: each of 1,600 shards every 3.2 s |
| Renewals per node | 25/s, each with a share of an ownership check. They write nothing. With 200 coordinators, 250/s. |
| Reads | One per change and open board. 30,000 changes/s with three viewers each add 90,000 reads/s. This is the cost to plan for. |
| A hot key | At most 1,000 reads/s after a burst of 2,000, so each of 1,500 watchers of a small whole list gets a snapshot every 1.5 s. By field, only the watchers of the written field read. |
| A failed node | 15,000 watches read once: 750 per coordinator, at most 256 at a time |

Renewals are per shard, not per node, because only the shard's ownership check shows that its agent is not deposed. Their spacing bounds a client's rate instead.
An agent that stops, and a lost connection, cause a renewal at once. A silent failure takes up to one interval longer to notice than for a read.

## Verification

The profile `watches` adds watches to the other profiles. The oracle checks each snapshot like any read. `stale-watch` requires each watch to reach the replay of all commits,
also during a lasting partition if its keys are available. `leaked-watch` requires the agents to forget closed watches and crashed clients.
22,000 seeds passed before the profile included tickets. Scripted tests detect the mutations that need rare schedules.

## Measurements

Three storage nodes with 15 shards, one coordinator and the load shared four cores of a busy host.

| Target | Result |
|---|---|
| Delivery within three read latencies at p99 | Met by the library. Three runs of 500 sequential commits: p99 5.2, 3.4 and 4.3 ms from the acknowledgment, against 5.3, 4.5 and 4.7 ms for a read. |
| 100,000 idle watches of two keys within 10% of a core | Met: 1.5% in a coordinator with gRPC streams, and 1.9% in a library process. One sample of 15 s each. |
| The same within 1 GiB | **Missed:** 2,660 MiB resident in the coordinator, and 1,118 MiB in the library process, 18 s after the last watch opened. Each storage node had under 160 MiB. |
| 1,500 watchers by field cost writers at most 10% | Met. 64 writers of a list of 1,500 fields: 4,749, 3,408 and 5,105 commits/s alone; 4,778, 3,416 and 4,880 with one watcher per field. Runs of 3 s, alternating. |
| The same for watchers of the whole list | **Missed** in two of three runs: 3,696, 3,551 and 3,552 commits/s, with 333 to 417 snapshots/s. The watchers decoded on the same cores. |

W6 limited the watchers by field to about 1,000 snapshots/s in total, so a hot key does not meet the delivery target.

## What remains

- Memory per watch. It has not been profiled; a goroutine with a grown stack and an HTTP stream per watch are the likely causes. Try many watches per stream, and reads on pooled goroutines.
- W6 should count entries, not only bytes, and equal watches of one client could share a read. Its rate limit is too strict for watches by field.
- The limit on registrations is per shard, not per node. A coordinator charges a snapshot to its budget only after the read, so up to 256 large ones are unaccounted.
- No watch has run on real processes through relays, on an outside store, or during a restore, and the history checker has no watch workload.
- Node.js sends no PING after a GOAWAY. So the TypeScript client should move its watches at the GOAWAY of `--max-connection-age`; by its code, it reports an interruption about 10 s later.
- The example board does not update live. A prototype sent an empty server-sent event per snapshot, and a script reloaded the lists. It showed new cards and kept the draft.
  It missed the removal, because the page of a 403 uses the board's template. It also erases the leak that the browser test expects from the variant with two reads, so that test must check the response, not the page.
