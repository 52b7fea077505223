# Concurrent reads of two hot keys never ended

State: fixed.

Found by a model testing the [clock-free real-time order](bug-real-time-order-needs-clocks.md). Two keys took 200 writes/s each, and a client 160 ms away read both five times a second. With no fault, 103 of 125 reads timed out.

**Cause.** Every validation (V2) saw a newer write, which needed another. The fallback delayed the keys' writes for a guessed time that had to exceed the reader's round trip. Its budget went to grants that were too short.

**Fix.** The fourth round is synchronized among the agents ([V5](../docs/internals/protocol/real-time-order.md), with the arguments). They pause the keys, agree on a timestamp, and resume, so newer writes commit above the snapshot.
The timed delays and their budgets are deleted. None of 125 reads fails; they take 4 rounds, and the slowest write took 153 ms on a busy host.

Two alternatives were rejected. No rule can exclude the newer writes without making some wait. A pause that the reader ends would limit a key's conditional writes to one per round trip of a distant client.

A read-only closure that follows a hot pointer also relied on the delays. It now synchronizes all shards after three restarts (V3).

**Cost.** Six small messages per shard of such a read. Writes of its keys wait for two exchanges between agents and one ownership check, or about 1 s if one of those agents stalls. The effect on the peak rate of a large cluster is not measured.

**Tests.** `sync_round_test.go` in the simulation, the profile `synchronized-reads`, and the mutations of V3 and V5.
