# A copy that shares the original's credentials and runtime directories stops the original

State: open.

Found by a model testing the integration tier on a loaded host, where `TestCopyOfAClusterNeverWritesToTheOriginal` failed once.

**Effect.** Copies of the data directories start on the same machine at other addresses, and write to their logs before the originals start.
The originals then log `the disk lacks entries that this node has synced`, and their shards wait for `accept-loss`. No write is lost.
With the test's copies started 3 s early, 2 of 4 shards waited. 0.5.0 passed in that order.

**Cause.** Both use one file of sync records. Since [the fix for wrong data directories](bug-two-wrong-data-dirs-lose-write.md), a node uses the record of another data path if the path of the credentials directory is its own.
The test's copy had the original's absolute `credentials_directory`.

**Why it is open.** The record is that of a node which ran in a wrong `--data-dir`, and whose shard may have acknowledged writes there.
Only the addresses differ, and they also do after `node set-address`. Ignoring a record of another address would lose those writes silently.

**A reverted fix.** Commit 462316e4 stored hashes of the first three nodes' addresses in the records and in the data directory. A record of another path with none of the directory's addresses then only made its replicas count as unconfirmed copies.
That let the original start, but [a review](review-of-copies-and-feed-rounds.md) showed a silent loss. An operator moves all data directories and replaces the IP addresses by host names, and later reverts that configuration.
The cluster then served its old data and reported itself healthy. A move to other ports and back leaves the same files as a copy and its original, so no rule on addresses can separate the two.

**Avoidance.** Give the copy its own `--runtime-dir`, or its own credentials directory, as a copy of the whole cluster directory has.

**Tests.** `TestCopyWithSharedCredentialsDoesNotStopTheOriginal` is expected to fail, and `TestCopyWithItsOwnCredentialsDoesNotStopTheOriginal` passes. Both let the copy commit first.
The copies of `TestCopyOfAClusterNeverWritesToTheOriginal` and `TestCopiedSeedDoesNotLeadToTheOriginal` now have their own runtime directory, with the same assertions.
`TestRevertedMoveToHostNamesDoesNotServeOldData` fails with the reverted fix. `TestNodeThatRunsTwiceExits` still shares it, since its originals start first.
