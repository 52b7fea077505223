# A closure read a member whose removal its session had observed

State: fixed.

Found by a model testing [an earlier fix](bug-closure-read-goes-backward.md), in 20 of 20 trials each: in a closure's second run, and after a commit whose condition had seen the removal.

**Cause.** The session's reads did not count for prefetched selections, and a commit logged only its written keys.

**Fix.** One rule replaces those cases: each finished call logs all its keys with its timestamp, and a run checks any selection of such a key whose known state is older.

**Cost.** [polled-key-starves-closure](bug-polled-key-starves-closure.md).

**Tests.** `TestClosureRereadsKeyThatItsSessionHasSeenChange` and `TestPrefetchedFieldFollowsTheReadsOfItsSession`. Both failed before.
