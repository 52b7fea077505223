# The board example forgets a refused removal whose reply is lost

State: not reached.

- **Found** by a model testing the example, in 10 of 10 runs. A post from a user's second browser aborted a removal. The first browser sent the removal again, and lost the reply, a refusal.
  The second browser's next post committed, and the member saw it.
- **Cause.** `commitSubmission` deletes the announcement of a refused removal before the browser has the reply. The repetition is always refused, because its cookie requires its own aborted first attempt.
- **Possible fix.** Keep the announcement if `ConditionError.AfterID` is set, and require no ID of the same submission.
- **Test.** `TestPostDependsOnARefusedRemovalWhoseReplyIsLost` is expected to fail.
