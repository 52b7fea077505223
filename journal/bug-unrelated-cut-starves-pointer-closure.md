# An unrelated partitioned shard starved read-only closures

State: fixed.

Found by a model testing [synchronized rounds](bug-hot-key-reads-starve.md). A client 160 ms away read a busy board, and then its newest card. While a shard without any of those keys was cut off, the closures restarted until their deadline. That could outlast the cut.

**Cause.** Later keys were read at the round's snapshot only if every shard had completed the round. The round also skipped a suspected shard, and only a result of that shard ended the suspicion.

**Fix.** The rule (V3) applies to each shard that has completed the round, and a skipped shard is probed.
The first part alone would break real-time order: a missing shard may have acknowledged a write of another shard's key, with a commitTs above the snapshot.
The ReadAt therefore lists the missing shards, and the key's agent refuses it if it has such a write.

**Cost.** One field in wire version 4, and one probe per suspected shard while such closures restart. Until the reader has found the shard down, a round waits for it for up to 1 s.

**Test.** `TestDistantClosureFollowsHotPointerDuringAndAfterPartition`, `TestClosureSeesCommitOfUnsynchronizedStatusShard`.
