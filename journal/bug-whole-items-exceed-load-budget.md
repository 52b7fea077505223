# A request for many large values on one shard is refused or split

State: fixed.

This is what remained of [wide-commit-is-refused](bug-wide-commit-is-refused.md) and [split-read-never-ends](bug-split-read-never-ends.md).

**Symptom.** The uncached values that a commit writes or checks on one shard exceed a ninth of the node's memory budget: 42 values of 1 MiB on a node of 512 MiB. It fails as overloaded.
A read of them is split, as is one of all fields of large lists, and can time out while they keep changing.

**Cause.** [Only chunks can be omitted](partial-items.md). A value is in the data record, which each CAS rewrites, and so are the fields of an item that is only ever replaced whole.

## Options

| Option | Assessment |
|---|---|
| Store a large value as a chunk | Not built. It would also make field writes cheap, but it is a new format, and the existing records would still need the next option. |
| Complete the item for each CAS, and omit again | Not built. The encoded records would wait for the store without any bound. |
| **Omit the value and the inline entries too, and read the record again for each CAS** | Chosen, for commits. One batch of about 1 MiB per shard is in memory. |
| Pause the writes of a key that is not in memory | Not built. It would be a second kind of member in V5. |
| **A read that has its selection needs only the difference** | Chosen, for reads. Written entries always stay in memory, so a validation or a synchronized round of whole items fits any node. Only the first fetch is split. |

The second choice replaced the [volatile keys](bug-split-read-never-ends.md) of a split read, with their clause in V5. They had also been the reason why a read beside many small changing items never ended.
A part of a split request doubles after a small reply; before, 7 large items made 900 small ones take one request each.

## Safety

This extends the argument of [partial items](partial-items.md). N is the set of names in memory. No message or record changes.

1. A part of the data record is omitted only while the key is neither dirty nor being written. The stored record then has the item's value, and its entries outside N.
2. Neither changes until a put or delete is folded, and that replaces the item by one that is wholly in memory. So every record that this agent stores for the partial item has the same omitted part.
3. A CAS takes that part from a Get that has returned the version that the CAS expects. Any other version causes a reload, as the mismatch would. No other CAS of the key starts in between.
4. A completion accepts a record only if it has the known version or this agent's epoch, and only if the item has not been replaced. A delayed CAS of an earlier owner may hold another item.
5. The totals include the omitted value, so C4 has the same inputs. `GetValue` panics if the value is missing.
6. A difference lists names of the undo log and of versions, which are in N. If the difference is unknown and the state lacks the selection, the read returns to its first phase, as after a reload.

An item that lacks inline entries is not spilled, since that needs all of them. One that lacks only its value is spilled as usual.

The profile `partial-items` now omits values and inline entries too. The mutations are `L4.dirty`, `L4.writing`, `L4.ownRecord`, `L4.inlineEntries`, `L4.valueBytes`, `L4.restoredValue`,
`L4.rewrittenValue`, `L4.rewrittenEntries` and `L4.unknownDifference`. The profile first detected `L4.ownRecord` at seed 14,610, so a script now tests it.

## Measurements

Three nodes with `GOMEMLIMIT=384MiB` on four cores of a busy host, one shard, 60 items, one caller for 10 s per row, one run each. A value has 1 MB, and a list 30,000 fields.
The read selects all items whole and 800 small ones, while a writer changes one of each kind about 10 times per second. The closure reads all items whole, and writes another key.

| Items | Call | Before | After: calls, p50, maximum |
|---|---|---|---|
| Values | Set a field in each | 32 of 32 refused | 33, 0.29 s, 0.68 s |
| Values | Read | 3 calls, p50 2.9 s | 62, 0.15 s, 0.44 s |
| Values | Closure | 22 of 22 refused | 78, 0.12 s, 0.36 s |
| Values | Delete all | Refused | 0.29 s |
| Lists with chunks | Read | Timed out after 10 s | 7, 1.7 s, 1.9 s |
| Lists that were only put | Set a field in each | 26 of 26 refused | 18, 0.56 s, 0.96 s |
| Lists that were only put | Read | Timed out after 10 s | 6, 1.9 s, 2.6 s |
| Lists that were only put | Closure | 6 of 6 refused | 7, 1.7 s, 1.8 s |

No call failed afterwards. The leader's peak resident memory was 364 to 427 MiB before, and 394 to 428 MiB after.

**The first version livelocked on a wider commit.** One field in each of 600 values on 15 shards, or of 250, did not commit in 90 s, and a node reached 769 MiB. There were two causes:

- The CASes took longer than the Prepare's timeout of 2 s, and each retry wrote all records again. A node with enough memory for all values had the same problem. L5 now extends the timeouts by the bytes to rewrite.
- A Prepare that fit the budget by itself kept its values. Their charge ended after 2 s, but the retries kept them dirty, so they could never be omitted. A Prepare of several large items now omits once it has waited for the budget.

That commit then took 5.1 to 5.3 s, three times, and the deletion of all 7.7 s. The nodes peaked at 453 to 458 MiB. A guard or a small Prepare on another shard gets no extension, so such a commit needs several attempts.

[Large fields that a commit overwrites](bug-large-fields-exceed-load-budget.md) still stay in memory.

**Tests.** `TestSmallCommitToDataRecordsBeyondLoadBudgetSucceeds`, `TestReadOfWholeItemsBeyondLoadBudgetEndsBesideWrites`, `TestRepeatedReadOfWholeItemsFitsLoadBudget` and `TestWidePrepareRewritesFewRecordsAtATime`.
