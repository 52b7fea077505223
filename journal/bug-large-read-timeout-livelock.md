# Large reads timed out and were repeated without end

State: fixed.

Found by a model testing the connectors to outside stores. Three Reads of 1,000 items of 1 MB each saturated a link of 1 Gbit/s for good, and
reads of small keys failed.

A call's timeout counted only the bytes of its request. A timeout discarded all that had arrived, and the agent repeated the same
loads, also when no request waited. Ownership checks shared their queue.

- A batch of reads that times out continues in a queue of its own, in parts that start at one key and double while they are fast.
  Finished parts are kept. A scan that times out is repeated with a shorter page. This is in `kv/adapter`, so it covers every store.
- One key gets up to 40 s, but only while the server answers other calls.
- A batch of writes gets one timeout per `MaxOperations`, since a store with one call per key had the same fault with 1,024 small writes.
- Ownership checks and reads of leases have their own queue.
- The agent does not repeat a failed load of a key that nothing waits for.

One size limit per server was rejected on paper: small reads raise it again, so the parts of a large one would keep timing out.

**Cost:** a read of a server that hangs reports its failure later, since it is repeated once in that queue, where it may wait 20 s.

Tests: `TestReadsThatExceedTheTimeoutFinishAndLetSmallReadsPass` in `kv/adapter`, and `TestFailingLoadEndsWithItsLastRequest` in `internal/protocol/agent`.
