# The audit reports the refusal of a watch after an accepted loss

State: fixed. The mistake was in the audit, and no release has it.

Found by the full test run. `TestAuditPassesWhenGivenUpDisksReturn` and `TestAuditPassesWhenAGivenUpHostReturns` reported `invalid-reply` for HTTP watches that ended with "the cluster has lost a part of the session's history".

**Cause.** These faults pause the clients while writes reach only the disks that will be given up. Open watches keep reading, so their last position can be one that `accept-loss` discards.
[Such a session is refused](bug-same-id-restore-keeps-sessions.md), and the coordinator ends its watch, since a token of the new history would hide the loss from the caller. The checker did not know that error.
The manual said that every watch continues, which holds only for those of the client libraries.

**Fix.** The history records the interval of each `accept-loss`. A call of any method may get this error if it ends after the start of one, and it or a call whose token it carries began before the end of the same one.
Its result counts as unknown, so its transaction is still settled and checked, and its client starts a new session. Otherwise the error is still an `invalid-reply`.

**Limits.** The checker does not know which positions a command has discarded, so it would miss a false refusal of a session from before it. `TestAcceptedLossRefusesOnlySessionsWithALostPosition` covers that.

**Test.** `TestCheckerPermitsLostHistoryOnlyForSessionsFromBeforeAnAcceptedLoss`. The timing, workload and seeds of the two fault tests are unchanged.
A model that did not write the change has read it: it permits one error that 0.5.0 did not have, within the limit above, and changes no other check.
