# A coordinator in a cut-off zone refuses a new service token as invalid

State: open. 0.5.0 has it.

Found by a model testing service credentials. One node and one coordinator were cut off from the other nodes, and `credential add` then succeeded. That coordinator stayed ready, and answered `unauthenticated`.
The TypeScript client then tries no other, so 7 and 10 of 20 reads failed. With a credential from before the cut, none did.

**Cause.** A node that has once compared its table confirms it until it hears of a newer one, however long it is isolated (`membership.isCurrent`).

**Idea.** Confirm a table only after a recent contact with the controller or with enough peers.

**Test.** `TestReproduction/connectors/cut-zone-refuses-service-token` is expected to fail.
