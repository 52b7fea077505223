# A retry is not told of its aborted predecessor once another commit has settled it

State: not reached.

- **Found by** a model testing [the fix of retries](bug-retried-post-misses-aborted-predecessor.md).
- **Symptom.** A removal and a post end unknown, and an unrelated commit of the session reports both as aborted. The post's retry returns only `ErrAborted`.
  Its caller repeats the post under a new ID, and the contractor sees the card: 3 of 3 runs in Go and 2 of 2 with the command line, on real processes. The original ID never commits.
- **Cause.** A session forgets an ID, with its predecessors, when one result has reported its abort.
- **Untried fix.** Keep a bounded number of reported IDs with their predecessors, in Go, TypeScript and the command line's session files.
- **Test.** `TestRetryOfAnIDThatAnotherCommitHasSettledNamesItsAbortedPredecessor` is expected to fail.
