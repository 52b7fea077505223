# Feeds were outside the memory budgets

State: fixed.

Found by models testing change feeds, with no fault. Each cell is the peak of one run of the script, on four cores of a busy VM.

| Load | 0.5.0 | With the fix |
|---|---|---|
| 16 consumers of 30 puts of 100,000 fields: nodes with `GOMEMLIMIT=384MiB` | 751 to 1,162 MiB | 439 MiB, from 436 before the reads |
| The same: their coordinator, with `GOGC=50` | 1.5 to 2.0 GiB | 463 MiB |
| A commit of 5 MiB, with four such puts under keys of 1,000 bytes: the largest response | 401 MiB | 2 MiB |
| A stopped consumer of 600 values of 1 MiB on 512 shards | 423 MiB | 98 MiB |

With 160 consumers of the first feed on one coordinator, nodes reached 475 MiB, and the coordinator 2.3 GiB. Each scan holds its current transaction, so `--max-feed-scans` sets that size.

## Causes and fixes

- **Decoding.** An operation of 8 bytes becomes over 100, and both agent and consumer kept their pages decoded but counted the encoding. Pages now pass through as bytes, and the library decodes only the batch that it yields. The wire format is the same.
- **No quota on a node.** A page reserves its next scan in the memory pool, or waits (F6). A scan's size is unknown before it ends. Reserving the stores' 4 MiB for each would allow six at a time on a small node, so an agent reserves less for the small segments that it has written itself.
- **A transaction in every page.** A consumer's bound was per shard, plus one transaction. A strict page names that transaction's size instead, and [one buffer serves all shards](bug-feed-consumer-falls-behind-busy-shard.md) (F15). A snapshot prefetches only as many pages as fit.
- **No bound in a coordinator.** Its scans divide `--max-buffered-bytes`, and large responses are encoded a few at a time. That share ends before the write, so a stuck consumer holds none.
- **Repeated keys.** A response has the key of a put once per field.

| Option for a response above 64 MiB | Verdict |
|---|---|
| One write with all fields of the put | The TypeScript client 0.5.0 would silently drop the fields. |
| The same, for callers that ask for it | All others would stay stuck at that transaction. |
| Count the key per field in the limit of a commit | Refuses commits that 0.5.0 accepts, and does not help stored feeds. |
| Several responses, with cursors within the transaction (F16) | Chosen, only for a transaction that could exceed the limit. |

## Safety

A page that omits the transaction at c ends at c - 1. Its scans have covered c, so it has every earlier transaction. Its hint for the next scan follows from that lower end.
The quota only delays a page, or ends it early as a slow store does. Only a page without segments waits, so none waits for memory that another waiting page holds.

A cursor within a transaction has its commitTs and the number of remaining operations. Every read gives the same operations in the same order, since all copies of a Prepare are equal and the keys are sorted.
Another partition would have other operations, so it is refused. Release 0.5.0 refuses the cursor's format, instead of skipping the rest.

## Cost

A transaction that exceeds its shard's page takes one or two more round trips, and is read from the store that often. Agents of 0.5.0 ignore the strict size, so the consumer's bound holds only after their upgrade.
A program of the API that takes each batch for whole transactions saw parts of one above 64 MiB, [until parts became optional](bug-feed-splits-transaction-within-limit.md). Before, it had to accept a response beyond the documented limit.

**Not bounded by these.** A node reads the items of a feed's snapshot as it does for a backup, outside this quota. Three snapshots of the first feed, the most that a shard permits, did not raise the nodes' peak.
`feed read` formats each transaction as one line, so its memory follows that line's length.

## Tests

`TestStrictPageNamesTheTransactionThatExceedsIt`, `TestPageDoesNotDecodeOperations`, `TestPageWaitsForTheQuotaOfTheProcess`, `TestShardWithScansInProgressLeavesQuotaToOthersAndReturnsItsPart`,
`TestBufferDoesNotGrowWithTheShards`, `TestTransactionAboveTheBufferIsDelivered`, `TestTransactionAboveTheReplyLimitContinuesFromEachPart`, `TestNoPartOfABatchExceedsTheLimitInAnyFormat`, and the profile `feeds`.
`TestReproduction` measures the resident memory of real processes, with `changes/feed-pages-exceed-node-memory`, `public/feed-response-exceeds-reply-limit` and `changes/feed-consumer-exceeds-buffer-limit`.
