# A partition kept processing after its sync record had failed

State: fixed.

Found by a model reading the code of 0.5.0. It needs a runtime file that can be neither written nor deleted.

**Effect.** After the failure had stopped the incarnation, the same run of the partition still published the new commit index, and queued it for the followers. It applied no entry and answered no write, since `dispatchEntries` has its own check. No run showed a lost write.

**Fix.** The run ends once the incarnation has stopped. It has no cost.

**Test.** `TestNodeSendsNoCommitAfterItsSyncRecordHasFailed`, with the mutation `record.failure`.
