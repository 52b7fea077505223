# Hot keys: what grew with the backlog, and who starved

## A Prepare's cost grew with the key's backlog

`hot-put` at 8,000/s on 3 nodes and 8 busy cores fell to 691 commits/s. Under overload the key held its limit of 1,024
versions and thousands of Prepares waited for room. Each change of the key woke every waiter, and each waiter summed the
sizes of all versions. The limit check and the search for a repeated Prepare also visited every version.

A key now keeps running totals, the exact limit check runs only near a limit, and a repeated Prepare is found through its
attempt. The gain was not measured by itself: admission control landed in the same hour and keeps the backlog short.

While reading that code we found a second stall. A Prepare does not refresh versions whose status key is on its own shard
(C2), so on a key that nobody reads, one orphan held back folding until its review after 250 ms. At 20,000 commits/s that
exceeds the 1,024 versions. A key with 8 unfolded commits now asks about their blockers.

That first fix asked only about the blockers of the oldest commit, and folded at the key's next change, so a backlog
drained one step at a time. It showed as `hot-put` having a worse tail with `--ids home` (p99 47 to 80 ms at 20,000/s) than with
random IDs (29 to 75 ms). Asking about the newest commit's blockers too, and folding again at once, gave 18,227 and 19,147
commits/s against 15,710 and 16,939 (3 nodes, 400 outstanding, 12 busy cores, alternating).

## Whole-list reads took the hot shard's loop

On a cluster, `hot-list` at 10,000 members reached only 61% of its rate at 100 (28,271 against 46,554 transactions/s, medians
of three), although the agent's benchmark below is flat. The 1% of reads that return the whole list were the cause: sizing
and encoding their entries, three passes of cache misses, took 40% of the loop. The agent no longer sizes a reply that cannot
exceed the limit, and two workers encode replies of 256 entries or more. On 3 nodes the rate at 10,000 members went from 15,906
to 25,393 transactions/s (one run each, busy machine).

## The agent's cost does not grow with the list

`go test ./internal/protocol/agent -bench Hot -cpu 1 -benchtime 60000x`: one member change and one member read per operation, five
agents on one thread over a map, one run each on a busy machine.

| Members | µs | Bytes stored |
|---|---|---|
| 100 | 19 | 672 |
| 10,000 | 22 | 644 |
| 90,000 | 26 | 621 |

## Reservations

[One lock queue](lock-queue.md) has replaced the turns of this section and the next two.

The first design had one queue per key. After any conflict, every closure that read the key joined it. It had three faults,
all found by reading the requirement against the code:

1. It ordered only closures. A closure that read a list which also took plain writes conflicted on every run.
   `TestWholeItemClosureGetsItsTurnOnABusyList` did not finish in 15 s without the fix, and takes 20 ms with it.
2. It ignored fields. One conflict would have serialized the closures of all members of a list, and since every arrival
   joined, the queue would never have drained.
3. Arrival order differs between shards, so two closures could each hold the turn that the other needed, until a timeout.

Now only a transaction that had a conflict on a key reserves it, and only the names that it reads. Overlapping reservations
take turns in ID order, which is the same on every shard. A turn holds back new overlapping writes, and its reader waits for
the earlier ones to be decided. A write waits for one turn only, and runs before the next reader.

A first run never queued, so each closure on a contended key wasted one attempt. That attempt waited at the key and failed
without writing there.

Holding writes inside the C3 queue was rejected: the turn holder's own condition waits for the writes queued before it, so
the two would deadlock. They wait just before that queue instead.

## The wasted first attempt

That attempt was not free. It stored a status record and a version on each other key, and then removed the versions: in `hot-update`, five replicated writes beside the four that
commit, none of them batched. A read reply now says if the turn on its key follows a turn that wrote. A read-write transaction then reads again with a reservation, before its closure sees the state.

A turn without a write ends the mark. So fault 2 does not return: closures that only read the key leave the queue (`TestClosuresThatOnlyReadKeyLeaveItsQueue`).
Reservations affect only progress, and conditions still validate every read.

Reading that code showed that a generated ID could move to its home shard after it had reserved a key. Its write then waited for its own turn to time out. The ID now stays.

[hot-cards.md](hot-cards.md#on-real-processes) has the runs: a third less CPU per commit, and 10% more commits. In a profile of a node afterwards, agents are 6%.
The rest is the cost of four unbatched replicated writes: system calls, syncs and wake-ups.

## Turns that came too late

Turns go oldest first. Once the queue outlasted the timeout, each went to a closure that was about to time out. The old runs below show it: nearly all calls timed out in the read,
and others in the commit, with an unknown outcome. In the simulator, `TestOverloadedKeyKeepsItsCommitRate` fails when late turns are not skipped (mutation `R6.lateTurn`).

| Option | Verdict |
|---|---|
| Newest first under overload | Not tried. The order by ID is what prevents deadlocks between shards. |
| The writer gives up earlier | Not tried. The turn would still go to a closure whose release is in flight. It already releases when it gives up. |
| The read carries its timeout, and the agent skips a turn that is too late | Chosen. It skips only if the youngest waiter has twice the time, so short timeouts alone fail no call. |
| Also refuse on arrival, from the measured time between turns | Chosen. At 1,500/s the queue fell from 2,400 waiters to about 300. Below 1,024 waiters it applies only after a skipped turn. |

`jubilee bench --workload hot-update --keys 2000 --storage-nodes 3 --duration 8s --timeout 2s --rate R`, in commits/s. The runs alternated on 18 shared cores, at a load average of 40 to 80:

| R | Old | New | New, with `--max-outstanding 4` |
|---|---|---|---|
| 1,500 | 56, 25, 82 | 98, 112, 172 | 118, 190, 164 |
| 5,000 | 23 | 115 | |
| 15,000 | 25 | 52 | |

In the new runs every failure was `ErrOverloaded`, and none was a timeout or an unknown outcome. With `--rate 1500 --timeout 10s --max-outstanding 1000`, every admitted closure committed, at 182/s, within 5.8 s.

The goal was 80% of the key's best rate at any offered rate. At 1,500/s the three pairs gave 83%, 59% and 105%, and an earlier version gave 84%, 78% and 68%. At higher rates it is missed.
The agent's counters show why. At 1,500/s and 5,000/s, the turns follow each other with almost no timeouts or failed conditions, but each is slower: its commit latency rose from about 2.4 ms to 3.2 ms and 4 ms.
Each refused closure costs the shard two reads and a release. At 15,000/s with `--max-outstanding 65536`, the latency reached 60 ms, the queue drained and lost its contention mark, thousands of closures made attempts
that failed, and 4 commits/s remained. A refusal at the first read, or in the client, is the next thing to try.

Two smaller changes came from those counters, and their gains were not measured by themselves. A release no longer visits the waiters behind one that reserves the whole item.
A queue of 32 or more keeps its contention mark for three turns without a write, because one such turn made every arrival during the next one waste an attempt.

## The tail of `hot-put` with random IDs

At 20,000 commits/s the commit p99 exceeds its limit of 50 ms in most short runs. Rows of one length alternated on one otherwise idle 32-core VM, and no call failed.

| Build | Timed | Commit p99, ms | Slowest commit, ms |
|---|---|---|---|
| c77be54 | 12 s | 31, 30, 27 | 80, 50, 43 |
| 01769ed | 12 s | 64, 67, 47 | 146, 145, 126 |
| 561a021 | 5 s | 72, 66, 71 | 154, 123, 157 |
| 01769ed | 5 s | 62, 93, 45 | 217, 171, 146 |
| The same without agent rounds | 5 s | 65, 44, 68 | 146, 131, 137 |
| The same with 2,048 versions per key | 5 s | 92, 63, 66 | 175, 115, 154 |

So the cause lies between c77be54 and 561a021, and is neither rounds nor a full record.
It is the [moves of leaders away from the hot node](hot-nodes.md), which with random IDs are moves of status shards. In a run with `--progress` on a shared machine, that node gave up its four other
shards 3 s apart, and seconds 1, 4, 7 and 10 had a p99 of 56, 73, 76 and 92 ms, against 24 to 55 in the others. With `--warmup 14s --duration 8s`, which excludes the moves, three runs there gave 33, 31 and 27 ms.
So the cost is paid once, when a key becomes hot. We kept the moves.
