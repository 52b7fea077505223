# A client kept the watermarks of an earlier history

State: fixed.

- **Found** by a model testing the network. A client stayed open while the cluster was erased, bootstrapped and imported. Its next read showed the card with the old access list.
- **Cause.** A client only ever raised a shard's watermark. The new clock started at 0, so every write counted as old, and V2 and V4 skipped their validations.
  `accept-loss`, the revert of an upgrade and a rollback of an outside store also move a clock back.
- **Fix.** Each reply has the random ID of its agent, and a watermark applies only to that agent's replies. V1 holds within one agent whatever its store has lost, because its clock never decreases.
  Any other reply counts as recent, as for a new client. If the agent changes between two replies of a call, the call validates all shards. A Prepare names the agent of its watermark, so that
  no other one votes on it.
- **Rejected.** An ID of the store's history would miss a revert and an outside store, where nothing records the loss.
- **Cost.** 10 bytes in each reply, and 9 in a Prepare with conditions. After a change of leader, a client's first call on that shard and another can take one more round.
- **Tests.** `TestRealTimeOrderAfterClockOfShardGoesBack` and `TestRealTimeOrderOfConditionsAfterClockOfShardGoesBack`; the mutation `V1.owner`. `V1.ceiling` and `V1.loaded` are now redundant.
