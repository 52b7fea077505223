# A commit to many large items is refused on a small node

State: not reached.

Found by a model fixing [the same refusal of reads](bug-wide-read-is-refused.md).

**Symptom.** The uncached items that a commit writes or checks on one shard exceed a ninth of the node's memory budget. It fails as overloaded even on an idle cluster. So does a closure that reads such items and then writes.

**Cause.** A key stays whole in memory while it has an undecided version or a guard. Smaller Prepares would therefore hold the same memory. A fix needs items that are only partly in memory.

**Test.** `TestSmallCommitToItemsBeyondLoadBudgetSucceeds` is expected to fail.
