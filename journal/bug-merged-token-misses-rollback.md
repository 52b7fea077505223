# Merging session tokens discards the evidence of a rollback

State: open after an attempt.

Found by a model testing the clients on old copies of all disks. A token from before the rollback was refused, but merged with a later token it read the old access list.

**Causes.** The TypeScript client kept only the token with the highest timestamp. `AddRequirement` kept only the higher position of a shard, even of another copy. `FormatToken` exported at most two unverified positions.

**Fixed part.** A session keeps evidence until a call has verified it.

- In Go, a position replaces only one of the same term and leader.
- In TypeScript, a reply's token replaces only the tokens that its request sent. Of the replies to overlapping calls, 8 are kept.
- An exported token has up to 8 elements. The board example stores it whole, and the command line stores each element.

**Open part.** A token that is exported with more than 8 unverified positions omits the others, although its session keeps them. No token of bounded size holds them all,
and one that is marked as incomplete would be refused by a healthy cluster. A TypeScript call sends at most 512 merged tokens, and later calls the rest.

**Cost.** Until its positions are verified, a token has up to 807 characters. Overlapping calls of a TypeScript session send up to 8 tokens each. The time was not measured.

**Tests.** `TestTokenKeepsUnverifiedPositions` and `clients/typescript/test/token.test.ts`. `TestTokenKeepsNineUnverifiedPositions` is expected to fail.
The TypeScript test "merging tokens keeps the newest" required the bug. It now requires the newest token first, and a single one after a call.
