# `feed create` times out on 2,000 shards under heavy message loss

State: open. 0.5.0 was not run.

Found by a model testing the operator's tools across releases. With one of three nodes down and 5% loss, the command failed after its default timeout of 60 s, although every shard served. It took 1 to 2 s without loss, and 17 to 23 s with 1% loss and all nodes.
A new continuous backup logs nothing for as long as it creates its feed.

**Cause.** By the code, `CreateFeed` makes five rounds over all shards, and each waits for the request that is lost most often.

**Idea.** Send early copies of the last requests in `callShards`, as the rounds of a backup do.

**Test.** `TestReproduction/upgrades/feed-create-times-out-under-loss` is expected to fail.
