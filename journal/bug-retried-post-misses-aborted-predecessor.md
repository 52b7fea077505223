# The retry of a post committed after its aborted predecessor

State: fixed.

- **Found by** a model testing the Go library under partitions.
- **Symptom.** A post settled an unknown removal as aborted, but ended unknown, because its own status shard was cut off. A concurrent commit of the session reported the abort.
  The post's retry then committed, and the contractor read the card: 5 of 5 runs on real processes, and 0 of 3 now.
- **Cause.** The retry counted as a call that had started after the report, although its caller had never been told.
- **Fix.** A retry continues its first call. Go stores that call's position in the list of reports with the unknown ID, and TypeScript its predecessors. A command that ends unknown stores its predecessors again.
  The last two were shown only by their tests.
- **Safety.** The change only fails more commits, and only after their ID is confirmed not to be committed.
- **Cost.** A command that ends unknown can restore an ID that a concurrent command has waived.
- **Tests.** `TestRetryFailsForAnAbortThatItsFirstCallCouldNotReport`, `TestUnknownCommitKeepsAPredecessorThatAnotherCommandHasReported`, `clients/typescript/test/predecessor.test.ts`.
