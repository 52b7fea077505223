# An agent that only the store could reach kept its shards

State: fixed.

Found by a model testing the connectors to outside stores. While one agent was cut off from the clients and the other agents, it
renewed its leases, and 5 of 15 shards stayed down.

The candidates of a shard now exchange reports. If two of them hear each other, and neither has heard the holder for 3 s, one takes the
lease. A preferred candidate takes its lease back only from a holder that it hears. A partition between just two agents moves nothing.

Test: `TestHolderThatOnlyTheStoreCanReachIsReplaced` in `internal/cluster/lease`.
