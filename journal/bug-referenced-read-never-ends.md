# A read of an index whose new items are edited did not end

State: fixed.

Found by a model testing the transaction protocol under a recorded load. Each of 1,000 commits per second added an item to an index, and three more edited that item. 7 of 21 reads of the latest 5,000 names with `ReferencedKeyPrefix` timed out after 10 s, with "no result from shard 0".
The others took up to 288 rounds. With the edits on unreferenced keys, 322 reads took at most 4.

**Cause.** A synchronized round fixes the snapshot only for the keys that the read already has. New references were fetched at the present. An edit then raised the snapshot, at which the index had further new keys.
The error named whichever shard had a request in flight at the deadline.

**Fix.** After nine rounds the read starts a new run without its earlier references, and then [escalates as a closure does](bounded-reads.md) (R9). It locks only its indexes. A closure that follows references restarts at that point.
A deadline names a shard only if its request has timed out or failed, or has taken half of the call's time.
The script then had no failure in three runs (258 reads), with at most 20 rounds.

**Cost.** [That of R9](bounded-reads.md#cost).

**Tests.** `TestDependentReadsEndWithinTheirBounds`, `TestClosuresThatFollowReferencesEndWithinTheirBounds`, `TestDeadlineAfterManyRoundsNamesNoShard` and `TestReproduction/history/referenced-read-never-ends`.
