# On 2,000 shards, a consumer cannot follow one busy shard

State: open.

Found by a model testing clusters of 2,000 shards. With a round trip of 60 ms, a consumer received 28 of 46 transactions/s, which wrote 0.9 MB/s on each of five shards. Its lag was 23.8 and 22.8 s after a minute. On 20 shards it stayed at 0.2 s.

**Suspected cause.** The buffer is divided equally, so from 1,024 shards on a page has 32 KiB, and each shard has one request at a time (`feed/reader.go`).

No fix has been tried yet. Idea: give the unused buffer to the shards that have more.

**Test.** `TestReproduction/size/feed-consumer-falls-behind-busy-shard` is expected to fail.
The figures are of 0.5.0. The script needs an idle machine, and has not run on 0.5.1.
