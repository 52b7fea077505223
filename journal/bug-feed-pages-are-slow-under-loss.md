# A consumer of 2,000 shards is slow under heavy message loss

State: open.

Found by a model testing [the early copies of a feed's rounds](bug-feed-create-times-out-under-loss.md). With one of three nodes down and 5% loss, `feed read` of one transaction took 11 to 17 s, and a snapshot of one item 47 to 56 s.
Before that change, both failed with the default `--timeout` of 10 s.

**Cause.** A batch needs a page of every shard, and a lost page waits for its timeouts. In one trace, no round with copies took over 1.8 s, but the slowest pages took 9 s. A snapshot stops at each such page, since it delivers the shards in order.

**Why it is open.** A page can have 1 MiB, so copies of every late one would burden a slow link. No fix was attempted.

**Idea.** Copy only the requests of the few shards for which the next batch waits.

**Test.** `TestConsumerDoesNotWaitForTheTimeoutsOfALostPage` is expected to fail.
