# The example denied a saved change

State: fixed.

- **Found** by a model following the manual, and by one using a browser. "Send again" after `id_retention` answered "not saved" for a saved form. A failed page load after a commit answered "changed nothing".
- **Cause.** The expired after ID was reported before the idempotency key was read. One error text served page loads and submissions, although a page load can follow a saved change and a submission can duplicate one.
- **Fix.** Every false condition first reads the idempotency key. A saved form also clears its own unknown IDs. No error text claims that nothing is saved. The cost is one read for each such refusal.
- **Tests.** `TestSavedFormIsReportedAsSavedAfterItsIDHasExpired`, `TestFailedRequestDoesNotDenyASavedChange`, and the browser test that stops the cluster between a commit and its redirect.

[Recorded removals](bug-board-refused-removal-forgotten.md) have since replaced the transaction IDs of this fix, and their tests.
