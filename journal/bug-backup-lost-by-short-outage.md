# A short outage of a status shard could void a backup

State: fixed.

- **Found by** a model comparing the documented limits with the promises.
- **Symptom.** A key was written while an earlier transaction on it had an unreachable status shard. The snapshot was lost, which ended a resumed, streamed or divided run.
  With three of six nodes paused for 8 s just after the start, 4 of 4 backups were lost, and none of 4 after the fix.
- **Cause.** The pre-image needs the outcome of each version that was prepared below the snapshot. After 4 s, or with a nearly full record, the agent releases the pin so that the key keeps serving (rule S6).
- **Fix.** Only versions that were unresolved at the pinning can do that. The start of a run now waits until all of them are durably resolved, and pins again
  if the snapshot was lost meanwhile. Nothing is written before that, and afterwards no pre-image needs another shard. Keeping the pin instead would have let a backup block a key.
- **Cost.** Under load a run starts up to 0.5 s later, or about 1 s if a writer has just crashed.
- **Tests.** `TestStartedBackupSurvivesOutageOfStatusShard`.
