# A restore into another shard count sent about one item per request

State: fixed.

Found by a model testing clusters of 2,000 shards. One million items took 10.6 s into the same shard count. Into 1,999 shards, 220,000 were done after 70 s.

**Cause.** Each file was sent by itself, at most 32 batches at a time. With a coprime shard count, those items go to all shards, and only `--concurrency` of the tiny requests were in progress. Each file also took a commit on the one progress item.

**Fix.** A worker collects the items of successive files, until it has a full batch for each target or 16 MiB. It sends them, and then commits the progress of all those files together.
Up to 16 small batches may be in progress for each unit of `--concurrency`, within the same window of bytes.

**Safety.** As before, a position or a finished file is committed only after all its earlier items and IDs are stored (S8, S12). A key is in one file only, so sorting a batch gives strictly ascending keys.

**Cost.** An interrupted restore repeats up to one round per worker, also of files that it had read completely.

**Test.** `TestRestoreIntoAnotherShardCountCombinesTheItemsOfManyFiles` counts 99 requests for 3,000 items, and 2,587 without the fix.
