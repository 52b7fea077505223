# A split read times out beside light writes

State: fixed.

Found by a model testing the fix of [wide-read-is-refused](bug-wide-read-is-refused.md). The case that it found is fixed.

**Symptom.** On real nodes with `GOMEMLIMIT=384MiB`, one read selected fields of 20 to 40 unchanged lists of 90,000 members, and four small items that one writer changed 4 to 17 times per second.
Three of four such reads timed out after 30 s, and the other took 10 s. No answer was wrong. Without the writer, none of 30 failed.
This is a regression: release 1217076, which has no budget for loading keys, answered all 39 such reads beside the writer.

**Cause.** Each validation (V2) loads all lists again, and a write during that time requires another. A synchronized round (V5) would end that, but it needed all keys in memory at once.
The node refused that member, and its parts are no members, so the round was canceled.

**Fix.** Once a read has been split, its synchronized round has only the *volatile* keys: those that a repeated read has found changed or absent. When all members have answered, ordinary Reads validate the other keys.
Reads that are not split, the agents and the messages are unchanged.

**Safety.** V2 requires that a shard's watermark was issued before the latest Read of every other key. Among the members, step 3 of V5 ensures that. The other keys are requested only after the reader has
received every w, and it returns nothing in between. Their replies follow R4 and V2, so a write of one of them causes a further round, and makes it volatile. The choice of members affects only progress.
A build that treats every read as split passed 3,000 seeds in each of the profiles `all`, `real-time` and `synchronized-reads`. Without the later Reads, it violates real-time order at seed 50 of `real-time`.

**Result.** With 30 lists and 14 to 21 writes per second on a busy host, four reads took 7 to 29 s before the fix, and none timed out. After it, 16 took at most 8.7 s and five rounds, with medians of 3.4 and 3.7 s in two runs.

**After that fix.** If the large items themselves keep changing, the volatile keys exceed the budget, and the round is canceled as before. A fix needs a pause of writes that does not keep the item in memory.
The round of all shards that starts a closure's run (V3) also still has all keys. Lifting the budget for one request at a time [exceeded the node's memory](bug-wide-commit-is-refused.md) when we tried it with a commit.

Another model found that the large items need not change. Beside 12 lists, a read selected 900 small items, of which 10 commits per second each changed two. Five of five reads timed out after 30 s, and none of 33 if only four items changed.
Almost every write hits a key that is not volatile yet, so each round requires another. Choosing the members by size is not tried, since a reader does not learn the sizes.
Parts also never grow again. In the simulation, a read of 7 large items followed by 900 small ones exceeded 5 s without any write. With the small ones first, it ended beside 500 writes per second.

**Second fix.** A read of fields or pages [keeps only those entries](partial-items.md), and is no longer split. One of [large values or whole lists](bug-whole-items-exceed-load-budget.md) is split only for its first fetch. That replaced the first fix.

**Tests.** `TestSplitReadEndsBesideWritesOfSmallItems` tests the first case.
`TestSplitReadEndsBesideWritesOfLargeItems` and `TestSplitReadEndsBesideWritesOfManySmallItems` test the second fix.
