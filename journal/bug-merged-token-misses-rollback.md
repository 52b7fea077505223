# Merging session tokens discards the evidence of a rollback

State: open after an attempt.

Found by a model testing the clients on old copies of all disks. A token from before the rollback was refused, but merged with a later token it read the old access list.

**Causes.** The TypeScript client kept only the token with the highest timestamp. `AddRequirement` kept only the higher position of a shard, even of another copy. `FormatToken` exported at most two unverified positions.

**Fixed part.** A session keeps evidence until a call has verified it.

- In Go, a position replaces only one of the same term and leader. A leader's ID is random for each start, and every check that the higher index passes, the lower one passes too.
  The result is deferred only if both were. Otherwise a merge would skip a check that one of the tokens requires.
- In TypeScript, a reply's token replaces only the tokens that its request sent. After a failure it replaces none if it has 8 elements, since it may omit some. Of the replies to overlapping calls, 8 are kept.
- An exported token has up to 8 elements. The board example stores it whole, and the command line stores each element.
- If 8 elements do not suffice, Go puts two positions in each further one, so 15 fit in the same size. Positions of a previous key, or whose numbers are too large, stay single.
  On real processes, 13 tokens that were merged and exported gave an old read in 5 of 13 orders before, and in none after.
- The position of the session's last shard gets its own element if an unverified one displaces it, or if both exceed the size of one element.

**Remaining part.** A token that is exported with more unverified positions than fit, 8 in TypeScript and up to 15 in Go, can omit the others, although its session keeps them. A TypeScript call sends at most 512 merged tokens, and later calls the rest.

No token that fits a cookie can hold them all. Let a session merge one token for each of 8,192 shards, each with any of 2³² leader IDs. For any two such sessions, some copy of the cluster continues the positions of only one,
so their tokens must differ. That takes 32 KiB. An export cannot verify the positions first: it is synchronous in TypeScript, and their shards may be down.
A token that is marked as incomplete would be refused by a healthy cluster. A higher limit only moves the threshold.
A model that reviewed this accepted that some limit must exist, but 8 is a choice: a cookie of 4 KiB holds 40 elements. Such a token would nearly fill the 4 KiB that a proxy may allow for all headers of a reply, so the size stays. An export that reports an omission, or verifies first, is not tried.

The constant ID that [reports omitted unknown commits](bug-token-omits-unknown-commit.md) does not help here. It fails only commits, and a stale read is the fault.
A token with unknown commits has as few as 4 elements for positions: 7 positions in Go, and 4 in TypeScript.

**Cost.** Until its positions are verified, a token has up to 807 characters. Overlapping calls of a TypeScript session send up to 8 tokens each. The time was not measured.

**Tests.** `TestTokenKeepsUnverifiedPositions`, `TestMergeWithADeferredPositionDefersNoOtherCheck`, `TestTokenKeepsItsOwnPositionBesideAnUnverifiedOne` and `clients/typescript/test/token.test.ts`.
`TestTokenKeepsUpToFifteenUnverifiedPositions` covers the pairs. `TestTokenKeepsSixteenUnverifiedPositions` is expected to fail. The TypeScript test "merging tokens keeps the newest" required the bug. It now requires the newest token first, and a single one after a call.
