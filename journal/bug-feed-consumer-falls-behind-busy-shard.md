# On 2,000 shards, a consumer could not follow one busy shard

State: fixed.

Found by a model testing clusters of 2,000 shards. With a round trip of 60 ms, a consumer received 28 of 46 transactions/s, which wrote 0.9 MB/s on each of five shards. Its lag was 23 s after a minute.

**Cause.** The buffer was divided equally, so from 1,024 shards on a page had 32 KiB, and each shard has one request at a time.

**Fix (F15).** A shard may read ahead by an equal share, plus the bytes that were lately merged from it. So the pages of a busy shard double with each round trip, up to 1 MiB. All requests wait in one queue, by timestamp.

| Rejected by argument | Reason |
|---|---|
| Give the free buffer to any shard that has more | In a backlog every shard has more. Quiet ones would fill the buffer with changes that are hours ahead. |
| Fetch a transaction above its shard's share only when the next batch needs it | Transactions of 20 KB on all shards would take one round trip each. |
| Prefetch those into the whole buffer | A later import would leave a busy shard no room. They get a quarter. |

**Result.** The script ran on four busy cores, which made only 19 to 31 commits/s. That is about the old limit at 60 ms, so it also ran at 200 ms:

| Round trip | Lag after 60 s, before | With the fix |
|---|---|---|
| 60 ms | Not measured | 1.1, 0.6 and 0.6 s |
| 200 ms | 40.3 s | 1.1 s |

**Cost.** With equal traffic on 2,000 shards, a page has about 12 KiB instead of 32, and 4 KiB in a coordinator, so a backlog takes more requests. With 200,000 imported items of 600 bytes and a round trip of 60 ms, `feed read` took 4.8 and 2.9 s, and the earlier consumer 2.5 and 2.7 s, alternately.
A coordinator's rate was not measured. One shard still gives at most 1 MiB of small transactions per round trip.

**Tests.** `TestBusyShardGetsLargePagesBesideLaterTransactionsOfAllShards` and `TestLargeTransactionsOfManyShardsAreFetchedConcurrently` count round trips. `TestReproduction/size/feed-consumer-falls-behind-busy-shard` runs the script.
