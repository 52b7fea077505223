# Copies from different times served if their nodes had been killed

State: fixed. Copies that are less than about 2 s apart [still serve](bug-rollback-serves-partial-transactions.md).

Found by a model testing the fixes of the bundled store, on six processes in three zones.

**Effect.** Each zone is killed and copied in turn. The copies served, `status --check` succeeded, and 3 to 7 of 8 snapshots had parts of transactions.

**Cause.** [The check](bug-rollback-serves-partial-transactions.md) compared the copies with the applied index. After a kill, that is the index of the engine's last flush, which all copies can have.

**Fix.** The check also uses the commit that the node knows through gossip, which it stores every second (`copies.knownCommit`). It counts only a commit of the replica's own history and generation.

**Safety.** The rule only halts, and stores nothing. A quorum of those voters has acknowledged that commit, so copies of one instant never trigger it.

**Limit.** The stored commit can be about 2 s old. If the copies are closer than that, they look like nodes that were killed together. Storing the commit index in the log would narrow that to one write,
but 0.4.0 has written the copies that the manual's procedure concerns. The manual states the limit, and requires copies of a stopped cluster.

**Cost.** None in a running cluster.

**Test.** `TestCopiesOfKilledNodesFromDifferentTimesDoNotServe`.
