# A commit with conditions on unwritten names never committed

State: fixed.

Found by a model testing slow links. A client with a round trip of 100 ms required 50 fields in each of two lists, whose other fields took 500 writes per second. Every commit timed out.

**Cause.** V4 ends because guards stop the writes that overlap the conditions. But the search for their originTs compared only 64-bit masks, which a few dozen names or a page saturate.
So each validation of one list reported a new origin, and invalidated the other.

**Fix.** The search compares exact footprints, as V4 states and as guards do. The cost is a footprint in each undo record.

**Pages.** A model testing this fix still saw timeouts with pages. A read of two pages of 4 MB at 100 Mbit/s failed 8 of 8 times: each validation (V2) transferred the pages again, because only a whole item
could be sent as a difference. Pages and named fields now can too. A transfer that outlasts the retained history, about 1 s, is still repeated whole.

**Tests.** `TestConditionsOnUnwrittenNamesOfBusyListsCommit`, `TestClosureOverUnwrittenPagesOfBusyListsCommits`, `TestReadOfLargeBusyPagesTransfersThemOnce` and `TestReadOfManyBusyNamesTransfersThemOnce`.
