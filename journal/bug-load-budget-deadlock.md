# Valid requests deadlocked on the budget for loading keys

State: fixed.

Found by a model testing the fix of [wide reads](bug-wide-read-exceeds-memory-limit.md). On nodes of 512 MiB, 16 callers each used three large lists of one shard.
10 of 32 reads and 7 of 32 commits failed as overloaded after 1 s, although each fits the budget. Release 1217076 served all.

**Cause.** A request kept the charges of its loaded keys while it waited for the others. A prepared attempt did the same while it waited for other shards. Only timeouts ended that.

**Fix.** The budget has a reserve of the same size, which one request of the process uses at a time, oldest first. Only a request whose own keys exceed the budget is refused,
and at once. One that has waited 1 s for the reserve is repeated by its writer. All calls of the original case succeed.

**Cost.** The reserve took nodes to 522 MiB in the wide read, so the budget is now a ninth of the memory instead of a sixth: 422 to 430 MiB in three runs
(`TestLoadsFitBesideFullCachesIn512MiB`). Smaller requests are therefore refused. Undecided attempts that fill the reserve too still delay other loads, by up to 2 s.

**Tests.** `TestRequestsThatEachHoldPartOfLoadBudgetAllComplete` and `TestPrepareLoadsWhileUndecidedAttemptHoldsLoadBudget`.
