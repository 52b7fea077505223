# A request for many large values on one shard is refused or split

State: not reached.

This is what remains of [wide-commit-is-refused](bug-wide-commit-is-refused.md) and [split-read-never-ends](bug-split-read-never-ends.md).

**Symptom.** The uncached values that a commit writes or checks on one shard exceed a ninth of the node's memory budget: 42 values of 1 MiB on a node of 512 MiB. It fails as overloaded.
A read of them is split, as is one of all fields of large lists, and can time out while they keep changing.

**Cause.** [Only chunks can be omitted](partial-items.md). A value is in the data record, which each CAS rewrites, and so are the fields of an item that is only ever replaced whole.

**Left to try.** Read the record again for each CAS. Such a commit would then write all those values to the log within its commit window, so a refusal may remain the better answer for hundreds of them.

**Test.** `TestSmallCommitToDataRecordsBeyondLoadBudgetSucceeds` is expected to fail.
