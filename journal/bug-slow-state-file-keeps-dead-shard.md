# An agent with a slow disk kept shards that it could not serve

State: fixed.

- **Found** by a model testing agents on PostgreSQL. With 1.2 s per fsync on one of three agents, half of the writes failed, and no other agent took its shard.
- **Cause.** Since [each batch waits for the state file](bug-outside-store-rollback-undetected.md#a-further-attempt), a commit times out long before one sync takes 3 s.
  Renewals do not wait for the file, and the next completed sync cleared a timeout before the lease expired.
- **Fix.** A disk counts as slow for 10 s after a timeout, or three consecutive syncs above 250 ms. Its agent releases its leases, does not fail back, and waits 2 s longer than
  other candidates for a lease. If it still wins, it keeps the lease for a minute. Only the choice of the holder changes: no batch is acknowledged without its sync.
- **Cost.** If all candidates of a shard are slow, its requests can still time out. At first they also [released every lease](bug-slow-syncs-release-all-leases.md).
- **Test.** `TestAgentWithASlowStateFileServesOnlyIfNoOtherDoes`.
