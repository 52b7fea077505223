# Refreshing the versions of a hot key

## Problem

`peer-mix` (Zipf 0.99) ran at 51,000 transactions/s on 12 server cores and `peer-uniform` at 71,000, although hot keys are cached and
share their CASes. With 2,048 transactions in progress the hottest key has hundreds of undecided versions, and as many waiting
requests. The profile showed three quadratic costs, and only a quarter of the reads finished in one round.

| Change | Why it helps | Gain by itself |
|---|---|---|
| The requests of one flush share their timestamp. A version that was found undecided at it no longer raises minSnapshotTs. | Each read had a new timestamp, and so looked up the status of every version again. | `peer-mix`, old and new at the same time on four cores each: 178 to 166 µs in the nodes; one-round reads 30% to 42% |
| Requests on the whole item share one refresh, and wake when it or their CAS ends. | Every change of the key woke every request. | Not isolated. With the faster delta encoder and a loop per core, `peer-write` on 12 cores went from 348 to 309 µs, and from 27,249/s to 33,915/s. |
| The footprint masks of the undecided versions are in one array, with two bits per name. | A member of a hot list overlaps few versions, but the search missed the cache for each, and one in 64 compared strings. | `hot-list`, profile of the hot node at an equal rate: its loops took 5.85 s instead of 6.57 s |
| The ownership check of a read runs concurrently with its status queries (O6). | A read that met a version waited for two quorum rounds in sequence. | Latency only; see [cpu-per-transaction.md](cpu-per-transaction.md) |

Each figure is one run. All but the `peer-write` pair are from a busy machine.

## Two mistakes, both found by reading

**A shared timestamp must follow each load.** A load can complete inside a flush, and bring a version from a faster clock. The
flush's timestamp was then below an acknowledged write. It is now renewed by each load; the mutation `R1.afterLoad` covers it.

**The first concurrent check was unsafe, and passed 5,000 seeds and every scripted race.** The check passes and the status query
is delayed. A new owner resolves the version, the status record is collected, and a delayed CAS recreates it as PENDING. The old
agent hears "undecided" and returns a stale state. This needs a delay longer than the ID retention, but no guarantee may depend on a
clock. The status agent now marks such an answer, and the read passes a second check. `TestRaceEarlyCheckDoesNotCoverRecreatedStatus`
fails without that. [protocol-review.md](protocol-review.md) has the full argument, and the tests of the rule's other clauses.

## Not built

A Prepare could refresh while its CAS is in flight. That shortens a commit on a hot key by one step, but a Prepare that then fails
for an unreachable status shard has already stored a version, and more versions are undecided at a time. A variant was built later: see [hot-cards.md](hot-cards.md).
