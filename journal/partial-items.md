# A wide request keeps only the entries that it uses

## Problem

A request loaded each of its items whole, and kept them until it ended. Sixty lists of 90,000 members are 1 GB in memory, so a node refused
[a commit that set one field in each](bug-wide-commit-is-refused.md), and [a read of one field of each](bug-split-read-never-ends.md) loaded all lists again in each round.

## Options

| Option | Assessment |
|---|---|
| Lift the budget for one request | Tried earlier. A node of 512 MiB reached 590 MiB. |
| Keep the chunks encoded, with an index | Not built. It saves a factor of about 8 for small fields, but no factor bounds 1,000 keys. |
| Load only the chunks with the requested names | Not built. The chunks are a log, so they need an index, and the limits of C4 need stored totals. Both are new formats, which 0.4.0 would erase. |
| Always keep only the requested entries | Not built. Each read of another member would read all chunks again, however large the cache is. |
| **Load a few items whole, and then free their unused entries, but only in a request that was refused before** | Chosen. No format or message changes, and a request that never waits for the budget frees nothing. |

## Safety

[L4](../docs/internals/protocol/large-items.md) has the rule. Let N be the names that stay in memory.

1. N includes the names of the overlay, of the undo log and of every version. A Prepare executes only if N has its names. So no entry outside N changes while the item is partial, in any state of its history.
2. Every set of runs that the item has from then on gives those entries: each was in a chunk and not in the overlay, and a spill only appends the overlay. A spill of the whole item that was in progress has them too.
3. So completion may read any such runs, and overrides N from memory. It has no effect if a put, a delete or a reload has replaced the item meanwhile. The history before a put or delete is then discarded, as by the passage of time.
4. A data record is the runs and the overlay, which are both in memory. Whatever lists all entries (a whole spill, a pre-image, a snapshot scan, a read of all) waits for completion, and `ListEntries` panics otherwise.
5. The totals include the omitted entries, so C4 has the same inputs.
6. A page keeps its limit, the next entry, and one more for each name of N. Only those can be deleted, so every state still has the whole page.

The profile `partial-items` applies the rule to every request. Each clause has a mutation, `L4.*`.

**The simulation found one bug,** at seed 3,381. A partial item never returns to its data record, so deletions could leave chunks with no live entry. The next scan then spilled no entry, and waited for that for ever.
0.4.0 would have done the same with such a record. An item is now partial only if it omits an entry, so it cannot become empty. 30,000 seeds then passed, with the invariants.

## Measurements

Three nodes with `GOMEMLIMIT=384MiB` on four cores of a busy host, 60 lists of 90,000 members, one caller for 10 s, one run each. The commit sets a new field in every list, and is read back.
The read selects a random member of every list and 900 small items, while a writer changes one of each kind 3 to 6 times per second.

| Shards | Call | Before | After: p50, maximum | Peak resident MiB after |
|---|---|---|---|---|
| 3 | Commit | 34 of 34 refused | 1.1, 1.2 s | 289 |
| 3 | Read | 11.6 s | 1.1, 1.2 s | 291 |
| 15 | Commit | 20 of 20 refused | 0.6, 3.3 s | 422 |
| 15 | Read | 13.7 s | 0.9, 1.4 s | 426 |

**A later build timed out in 4 of 4 runs of that commit on 15 shards.** Probably the Prepares that fit the budget by themselves kept it until their attempt was aborted, while those of other shards waited.
So a retried Prepare that has had to wait for the budget now also omits entries. Then 20 of 20 commits succeeded, the first in 3.8 s.

## Not reached

- Values, and the fields of an item that is only replaced whole, [followed later](bug-whole-items-exceed-load-budget.md).
- The simulation has no budget, so only unit tests and the runs above postpone a completion.
- A partial item is not rewritten as a new log. Its runs accumulate until a complete load spills it, or until the scan of G8 finds a dead entry.
