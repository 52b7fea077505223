# A read of many large items was refused on a small node

State: fixed.

Found by a model reviewing the fix of [wide-read-exceeds-memory-limit](bug-wide-read-exceeds-memory-limit.md).

**Symptom.** The uncached items of a read on one shard exceeded a ninth of the node's memory budget. It failed as overloaded even on an idle cluster, however little of them it read.

**Cause.** A key stays whole in memory until its request ends (R1), and a round sent each shard one request.

**Fix.** The reader replaces a refused request by parts of half its length, and sends them one after the other. A refused part is halved again. One key is never refused.
The agents and the messages are unchanged. [Commits](bug-wide-commit-is-refused.md) remain limited.

**Safety.** A round could already send a shard several requests, above `MaxRequestKeys`. The parts equal such requests that the network has delayed: R4 applies to each reply, and V2 uses the least
readTs of a shard's replies. A part of a ReadAt keeps its timestamp and its unsynchronized shards. Locks and membership in a synchronized round affect only progress, and the argument for V5 holds for each reply alone.
A copy of the simulation whose agents refused two thirds of all reads of several keys passed 1,500 seeds in each of eight profiles. It failed at the first seed when the parts lost their timestamp and offset.

**Result.** On real nodes with `GOMEMLIMIT=384MiB` and a busy host, a read of one member in each of 120 lists of 90,000 was refused after 0.6 s. It now succeeds in 20 s, and one of 60 lists in about 5 s.
Resident memory peaked at 506 MiB instead of 427, also with eight such readers of 60 lists.

**Cost.** Each round loads the items again, so such a read needs a long timeout. Continuous writes to its large items [can delay it until that ends](bug-split-read-never-ends.md).

**Tests.** `TestSmallReadOfItemsBeyondLoadBudgetIsAnswered`, `TestRefusedReadContinuesInParts`, `TestPartsOfReadAtKeepItsSnapshot`, `TestPartsOfReadTakeNoLock`, and the mutation `R4.nextPart`.
The first replaces an expected failure of one agent, which still refuses the whole request, by a test of the call.
`TestImportSplitsABatchWhoseExistingItemsExceedTheLoadBudget` now checks its setup with a refused commit instead of a refused read.
