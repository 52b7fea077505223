# A session aborted its own removal and committed the post

State: fixed.

Found by a model that tested the documented limits of sessions.

## Symptom

With no fault, the context of a removal ends before its reply, so its outcome is unknown. The same session posts a confidential card, with no
error. The contractor read the card after 36 of 121 such removals.

## Cause

A commit settled its session's unknown IDs (rule T2), which can abort them, and ignored the result. The TypeScript session did the same. The session
of the command line did not remember unknown commits.

## Fix

The commit that finds an unknown commit aborted fails with `ErrPredecessorAborted`, in TypeScript `predecessor_aborted`, and names it.

- It aborts its own ID, as after a failed `AfterTransactionIDs`. A refusal would not do: the refused retry of an unknown commit is reported as unknown, so a
  retry loop would discard the error and then commit.
- The aborted ID leaves the session only with a result that reports it. If the commit's own ID turns out to be committed, or its abort times out, the next commit fails instead.
- A closure, or a commit that waits for admission, may reach its first attempt after another call has removed the ID. Each call notes the session's
  latest reported abort when it starts, and fails if that has changed.

The command line stores its unknown commits beside its token, and `settle --waive` removes one. It does not record an ID before the commit: a
killed command may not have started at all, so no record could make it safe to ignore its exit code.

Failing every commit until the caller waives the ID was rejected: one timeout would stop a long-lived session of an existing program permanently.

The cost is one failed commit for each aborted unknown commit, and two atomic loads for each commit.

## Tests

`predecessor_test.go`, `clients/typescript/test/fault.test.ts` and `TestCommandsRememberAnUnknownCommit`. The simulation's check `session-order` now requires that each unreported unknown commit has committed: 6 of 50 seeds
violated it before the fix. The mutation is `T2.abortedUnknown`.
