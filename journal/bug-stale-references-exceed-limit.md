# The references of earlier states of an index count toward a closure's limit

State: fixed. 0.5.0 has it.

Found by a model checking histories. A closure that read a page of 200 references failed with "count of different reads 1004 exceeds the limit 1000": 32 of 41 times, beside 1,000 new entries per second.

**Cause.** Each round that found a newer index added its keys, and those of the earlier states stayed requested.

**Options.** Counting only the current references removed the error, but one of 4 closures then read and locked ever more keys until its deadline, and the writers' mean latency was 147 ms.
With a restart in place of the error as well, 14 of 14 closures committed within 1.1 s, and the writers took 74 ms. These are single runs on a busy machine.

**Fix.** Only the current references count. If the earlier ones would exceed the limit, the closure restarts without them. A plain read still keeps its earlier references until it ends.

**Tests.** `TestClosureCountsOnlyTheCurrentReferences` and `TestClosureRestartsIfEarlierReferencesExceedItsLimit`.
