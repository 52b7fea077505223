# A copy that shares the original's credentials and runtime directories stops the original

State: open.

Found by a model testing the integration tier on a loaded host, where `TestCopyOfAClusterNeverWritesToTheOriginal` failed once.

**Effect.** Copies of the data directories start on the same machine at other addresses, and write to their logs before the originals start.
The originals then log `the disk lacks entries that this node has synced`, and their shards wait for `accept-loss`. No write is lost.
With the test's copies started 3 s early, 2 of 4 shards waited. 0.5.0 passed in that order.

**Cause.** Both use one file of sync records. Since [the fix for wrong data directories](bug-two-wrong-data-dirs-lose-write.md), a node uses the record of another data path if the path of the credentials directory is its own.
The test's copy had the original's absolute `credentials_directory`.

**Why it is open.** The record is that of a node which ran in a wrong `--data-dir`, and whose shard may have acknowledged writes there.
Only the addresses differ, and they also do after `node set-address`. Ignoring a record of another address would lose those writes silently. No fix was attempted.

**Avoidance.** Give the copy its own `--runtime-dir`, or its own credentials directory, as a copy of the whole cluster directory has.

**Tests.** `TestCopyWithSharedCredentialsDoesNotStopTheOriginal` is expected to fail, and `TestCopyWithItsOwnCredentialsDoesNotStopTheOriginal` passes. Both let the copy commit first.
The copies of `TestCopyOfAClusterNeverWritesToTheOriginal` and `TestCopiedSeedDoesNotLeadToTheOriginal` now have their own runtime directory, with the same assertions.
`TestNodeThatRunsTwiceExits` still shares it, since its originals start first.
