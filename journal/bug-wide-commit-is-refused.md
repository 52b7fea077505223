# A commit to many large items is refused on a small node

State: fixed.

Found by a model fixing [the same refusal of reads](bug-wide-read-is-refused.md).

**Symptom.** The uncached items that a commit writes or checks on one shard exceed a ninth of the node's memory budget. It fails as overloaded even on an idle cluster. So does a closure that reads such items and then writes.

**Cause.** A key stays whole in memory while it has an undecided version or a guard. Smaller Prepares would therefore hold the same memory. A fix needs items that are only partly in memory.

**Attempt.** We let a Prepare, or a member of a synchronized round, load without a limit while it holds the reserve. The test below then passed, and so did that of [split-read-never-ends](bug-split-read-never-ends.md).
On three real nodes with `GOMEMLIMIT=384MiB`, caches of 96 MiB and an overloaded host, one commit set a field in each of 60 lists of 90,000 members.
Both tries failed as unavailable after 30 s, and a node reached 590 and 531 MiB resident. Without the change, nine such commits were refused in 11 s, at 514 MiB, of which 473 were anonymous.
A node that its memory limit kills is worse than a refusal, so we dropped the change.

**Fix.** Such a request [keeps only the entries that it uses](partial-items.md). [Large values](bug-whole-items-exceed-load-budget.md) followed later.

**Tests.** `TestSmallCommitToItemsBeyondLoadBudgetSucceeds` and `TestWideRequestOmitsUnusedContent`.
