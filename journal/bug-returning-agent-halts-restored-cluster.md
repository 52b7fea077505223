# An agent that was down during an accepted loss stopped the cluster when it returned

State: fixed.

- **Found by** a model testing [the saved lease positions](bug-outside-store-rollback-undetected.md), of which it was a regression.
- **Cause.** Only an agent that ran during the alarm cleared its file, and the store did not record the acceptance.
- **Fix.** The acquisition of a halted lease raises its history ID to the current time. A saved position does not apply to a later history.
  The positions of a running process still do, because it has caches of the lost state.
- **Cost.** 8 bytes in each lease record and report.
- **Test.** `TestAgentThatMissedAnAcceptedLossRaisesNoAlarm`.
