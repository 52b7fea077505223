# A coordinator beside two cut-off replicas refuses a new service token as invalid

State: open. 0.5.0 has it.

Found by a model reviewing [the fix for a cut-off zone](bug-cut-zone-refuses-service-token.md). Two of five replicas were cut off with a coordinator, and `credential add` then succeeded.
That coordinator answered `unauthenticated` to 9 of 10 reads with the new token, in two runs. With one cut-off node, it answered `unavailable`.

**Cause.** The two nodes exchange Raft frames, so neither counts as isolated. By the code, a cut-off node without shards confirms its table too.

**Idea.** Confirm a table only after a recent contact with the controller, also through other nodes.

**Test.** `TestReproduction/connectors/cut-pair-refuses-service-token` is expected to fail.
