# A call in progress listed only the last reported abort

State: fixed.

- **Found by** a model reading the Go session.
- **Symptom.** Two other calls of a session each reported an aborted unknown commit while a closure ran. The closure failed, but its `PredecessorAbortedError` listed only the second.
  A caller that repeated the listed removals and then the post omitted the first removal. If the last report had the call's own ID, the error listed none. No commit succeeded wrongly. On real processes 20 of 20 errors omitted an ID, and now none does.
- **Cause.** The session stored only its latest report.
- **Fix.** Reports form a linked list. A call refers to its end when it starts, and lists every later element. Reports are appended under the mutex that removes the IDs from the unknown commits,
  so each ID is in one of the two when the call checks. TypeScript was not affected: a commit holds its own references to the unknown commits.
- **Cost.** One allocation of 32 bytes for each session that commits or runs a closure.
- **Test.** `TestCallInProgressListsTheAbortsOfAllReports`.
