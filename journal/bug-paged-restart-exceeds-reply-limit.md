# A restarted closure exceeded the reply limit

State: fixed.

Found by a model testing the fix of [paged closures](bug-paged-snapshot-starves.md). A closure read two pages of 10 KB in each of 12 lists of 7 MB. After two conflicts
it failed with `ErrInvalidArgument`, in 5 of 5 trials. Release 1217076 committed all.

**Cause.** The prefetch after a restart fetched the whole lists, and its failure ended the call. Other selections that were valid one at a time could
exceed the reply limit or the budget for loading keys in the same way.

**Fix.** A read that exceeds such a limit, and includes selections that the run has not requested, restarts the closure. Later runs prefetch pages instead of items, or nothing.

**Cost.** One or two more runs, each of which can transfer 64 MiB in vain. A read-only closure without the prefetch of items restarts whenever one changes between two of its pages.

**Tests.** `TestRestartedClosureEndsAlthoughItsPrefetchExceedsReplyLimit`, and the same for `LoadBudget`.
