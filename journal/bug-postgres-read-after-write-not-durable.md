# A read in a batch of writes returned a commit that the PostgreSQL standby lacked

State: fixed.

- **Found** by a model reading the adapter. It was shown with the adapter on a real primary and standby, but not through a whole cluster.
- **Cause.** The reads of a batch followed its commit. They could see a later commit whose wait for the standby was canceled, which a failover would lose.
  [Batches without writes](bug-postgres-relaxed-read-not-durable.md) were not affected. After a restart of the server, the first commit of each session covers all earlier ones.
- **Fix.** Reads precede the writes in the same transaction, at no cost. The log is replicated in order, so its commit covers all that they saw.
- **Exception.** A batch's final read must follow the commit, and can still see such a write. Agents use it to compare the shard's epoch with their own.
  Epochs never decrease, so an equal one implies the same on the standby, and a higher one only stops the agent.
  Its one other use loads the node's own counter of batches, where an unreplicated count could at worst cause a halt.
- **Attempt.** A second commit confirmed a final read whose key had changed. With commits of 2.7 s, 0 of 24 transactions succeeded instead of 12 of 25, so it was not kept.
- **Test.** `TestReadAfterAWriteReturnsNoUnconfirmedCommit` in `kv/postgres`.
