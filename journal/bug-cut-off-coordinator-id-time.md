# A cut-off coordinator generated IDs from its own clock

State: fixed.

Found by a model reading the TypeScript client.

## Cause

A coordinator that had never learned the cluster time answered `NewTransactionId` after 1 s with its own time. The TypeScript client sets the clock of its IDs
by that answer for up to a minute. With a wrong clock, healthy coordinators would then refuse its commits as out of range.

## Fix

The method waits until a shard has answered, and otherwise ends with `unavailable`, so the client asks another coordinator. If the shards answer that
[they have no cluster time](../docs/internals/network.md#cluster-time), the coordinator's clock still applies, because commits must continue then. The Go library is unchanged.

## Test

`TestCutOffCoordinatorGeneratesNoIDFromItsOwnClock`.
