# `accept-loss --store` failed with thousands of shards

State: fixed.

Found by a model that tested [the command](bug-restart-accepts-loss.md) before any release, with three agents and PostgreSQL on four shared cores.
With 600 shards it took 7 to 12 s in four runs. With 2,000 it failed with "the queue has reached 65536 requests" in the only run, and the cluster stayed halted.

- **Cause.** Each shard's candidate that saw a higher acceptance number read the leases of all shards: 4 million reads per agent and poll.
- **Fix.** One candidate at a time does that for its node. The others continue their polls. With 2,000 shards the command then took 4 s.
- **Safety.** The same reads lead to the same decision. They now run under the mutex that already covered that decision. A skipped adoption leaves the node halted.
- **Test.** `TestAcceptanceNeedsAConstantNumberOfRequestsPerShard` counted 10,100 requests for 100 shards before the fix, against a limit of 500.
