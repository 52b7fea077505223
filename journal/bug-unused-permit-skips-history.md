# An unused permit made a later bootstrap count as the first

State: fixed.

- **Found** by a model testing history IDs and the bootstrap permit. The first bootstrap used a copy of the credentials, and a later one the original. One original disk then returned, and a current node deleted all 4 of its replicas.
- **Cause.** The command took the permit as proof that no earlier disk exists, and started no history.
- **Fix.** The command always starts a history, and deletes the permit. Only the first node uses a permit.
- **Cost.** The command always waits until the nodes have run for 5 s, and its shards have 16-digit terms.
- **Test.** `TestBootstrapWaitsForEveryNodeAndStartsAHistoryDespiteAPermit`.
