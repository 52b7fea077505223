# A failed after ID hid the session's other aborted commits

State: fixed.

- **Found by** a model testing the clients.
- **Symptom.** A removal and an attachment ended unknown. A post with the attachment as its after ID failed, and named only that. An overlapping commit reported the removal.
  The post's caller repeated the attachment and the post, so the contractor saw the card: 5 of 5 trials on real processes, and 0 of 15 now.
- **Cause.** The commit stopped at its first aborted after ID, and relied on the other IDs staying in the session.
- **Fix.** It settles all predecessors, and its error has both the condition and the other aborted IDs, in Go and TypeScript. Those IDs also stay in the session.
- **Cost.** With an aborted after ID and an unreachable predecessor, the commit waits and fails as unsettled.
- **Tests.** `TestFailedAfterIDAlsoListsTheOtherAbortedPredecessors`, `clients/typescript/test/predecessor.test.ts`.
