# External agents kept their caches across accept-loss

State: fixed.

Found by a model following leads on lost data. If `accept-loss` finished within the agents' lease timeout of 3 s, reads showed writes that the
store had given up, and a commit acknowledged afterwards lost 3 of its 12 keys.

Nothing told an agent that its store had gone back. Its CAS of an intent record expected the version of a lost write, and it took the
mismatch for a duplicate's success. The next owner found no intent record, and removed the committed version (G10, G6).

- The agents now stop, as [for any store that goes back](bug-outside-store-rollback-undetected.md). Each reply of the bundled store carries the
  shard's history ID, so they notice however little was lost.
- After a mismatch of an intent record or the shard record, the agent reads it, passes an ownership check, and stops unless it finds the value
  that it sent. That only adds a way to stop, which is always safe. Mismatches of data and status records already caused a reload, and
  one of a deletion only leaves garbage.

**Cost:** after any `accept-loss`, also one that lost nothing, all agents must be stopped and started.

Tests: `TestNewHistoryIsReportedAsALoss` in `internal/server/remotestore`, and `TestMismatchOfAnOwnRecordIsSuccessOnlyIfItsValueIsStored` in `internal/protocol/agent`.
