# A restarted node's outdated table makes a valid service credential count as revoked

State: fixed.

0.5.0 has it.

Found by a model testing service credentials. A node was down during `credential add`, and in a later outage it started before the others.
A restarted coordinator answered `unauthenticated` to the new token, and a running one ended its watch as revoked, in 3 of 3 runs each. The token worked again when the other nodes returned.

**Cause.** A client takes each placement message without `IsUnconfirmed` for a [confirmation](bug-restarted-coordinator-refuses-service-token.md), but only the reply to a request sets that flag.
The announcement that follows a node's refusal (`node/dispatch.go`) never has it. A running coordinator first adopts the older table, after `maxOlderPolls`.

**Fix.** `NewAnnouncement` sets the flag, and the reply to a request is built from it.

**Tests.** `TestOnlyAConfirmedTableIsReturned` failed without the fix. On real processes: `TestReproduction/connectors/stale-node-refuses-service-token` and `TestReproduction/connectors/older-table-revokes-service-watch`.
