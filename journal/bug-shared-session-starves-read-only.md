# Unrelated calls of its session restarted a closure until its deadline

State: fixed.

Found by a model testing [an earlier fix](bug-closure-misses-own-write.md). Read-only closures took 200 ms per read of keys with 50 writes/s, while their session committed an unrelated key. Up to 28 of 30 failed.

**Cause.** Any call raises the token. So every prefetched selection was checked again, and any client's write restarted the run.

**Fix.** A fetched selection is checked only if the session has since written its key, or if the closure has made a call with its own context. [Its reads of that key](bug-closure-read-goes-backward.md) count too.
A commit whose keys are unknown, such as one that `Settle` finds, counts for every key.

Rejected: counting these restarts in V5, which would delay all writers of a hot list for the length of a run.

**Cost.** A closure still restarts in every run in which its own session writes a key that it then reads from its snapshot. No snapshot can show that write otherwise.
A session that has run a closure allocates one list entry per commit.

**Tests.** `TestClosureFollowsOnlyTheCallsOfItsSessionThatPrecedeItsRead` failed before. `TestClosureReadsTheCommitsOfItsSession` is unchanged.
