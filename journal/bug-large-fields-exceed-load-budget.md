# A commit that overwrites many large fields on one shard is refused

State: not reached.

This is what remains of [whole-items-exceed-load-budget](bug-whole-items-exceed-load-budget.md).

**Symptom.** A commit sets or deletes named fields whose present contents are uncached, and exceed a ninth of the node's memory budget on one shard: 42 fields of 1 MiB on a node of 512 MiB.
It fails as overloaded. A put or delete of the whole items succeeds. A read of pages with that much content is split in every round, and can time out while its keys keep changing.

**Cause.** [A partial item](partial-items.md) keeps each entry that a version names, since the undo log and the totals need the previous entry. A page needs its entries to find its end.

**Left to try.** Keep only the name and size of such an entry, and discard the key's history when a write of it is folded.

**Test.** `TestDeletionOfFieldsBeyondLoadBudgetSucceeds` is expected to fail.
