# Two blocked fields stayed unreadable after both were overwritten

State: fixed.

Found by a model testing cut-off shards. Two fields each had an undecided write, with a committed write of both behind them. Deletions of both fields committed, but reads still timed out.

**Cause.** G9 dropped a version only in the step that folded the overwriting write. The write of both fields kept each deletion from folding while the other field was blocked.

**Fix.** An overwritten operation is dropped at once. baseTs rises to the key's newest commitTs in the same record, so no agent serves an older state. A purge now also waits for the unfolded versions at or below that bound, since one may stand for a dropped deletion.

**Cost.** None in formats or messages.

**Tests.** `TestOverwritesFreeRandomMixtures`, `TestRaceFieldDeletionKeepsVersionThatCreatesItem` and `TestPurgeWaitsForWriteThatOverwroteDeletion`; the mutations `G9.*`.
