# A successor that missed the counts of batches serves a lost write

State: not reached.

- **Found by** a model testing outside stores.
- **Trigger.** An outside store loses its last 0.2 s of writes as their agent dies, and the successor was down meanwhile.
- **Symptom.** It serves old data, although a third agent knows of the writes. That happened in 6 of 13 asynchronous failovers of PostgreSQL.
- **Cause.** Only the winner of the lease calls `verifyPeerCounts`. The others could compare their counts when the term changes.
- **Test.** `TestSuccessorThatMissedTheCountsDoesNotServeALoss` is expected to fail.
