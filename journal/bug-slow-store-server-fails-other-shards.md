# One slow server of a store delayed and failed calls to another

State: fixed.

Found by a model testing outside stores. With 1 s per commit on one of two PostgreSQL servers, calls to the other through the same
coordinator had a median of about 1 s, and up to 2.7% failed.

**Cause.** A client had one window for each node, and every agent node has shards of every server. The slow requests shrank that window and filled it.

**Fix.** A client keeps its window and its latency estimates for each pair of node and server. The same load then had a median of 24 ms, and none of 17,500 calls failed.

**Cost.** With N servers, a client's least window at a saturated agent node is N times as large. Clusters with one server or the bundled store are unchanged.

Test: `TestSlowStoreServerDoesNotDelayTheShardsOfAnother` in `internal/client/writerhost`.
