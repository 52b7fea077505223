# A retry is not told of its aborted predecessor once another commit has settled it

State: fixed.

- **Found by** a model testing [the fix of retries](bug-retried-post-misses-aborted-predecessor.md).
- **Symptom.** A removal and a post end unknown, and an unrelated commit of the session reports both as aborted. The post's retry returns only `ErrAborted`.
  Its caller repeats the post under a new ID, and the contractor sees the card: 3 of 3 runs in Go and 2 of 2 with the command line, on real processes. The original ID never commits.
- **Cause.** A session forgets an ID, with its predecessors, when one result has reported its abort.
- **Fix.** The retry still fails with `ErrAborted`, or the code `aborted`, and its error also lists the aborted predecessors. Go keeps the first call's position in the list of reports,
  and TypeScript the aborted IDs. A command that ends unknown stores its predecessors in a separate directory, and a failed retry queries their outcomes.
  On real processes, each of the three clients showed the bug in 1 of 1 runs before, and in 0 of 2 after.
- **The same kind.** A Go commit stopped settling at an earlier report or an expired after ID, and so omitted other aborted IDs. It now settles all predecessors first. Only tests showed this.
- **Safety.** The retained IDs only extend the error of a commit that has already failed. A commit with `mustFail` starts no attempt. If it is canceled while it settles, a generated ID fails with the aborts
  found so far, and a caller's ID becomes unknown, so that its retry continues the call.
- **Cost.** Such a commit waits for an unreachable predecessor until its deadline. A session keeps at most 4,096 IDs or files, and an older retry gets `ErrAborted` alone.
  Go lists every abort that was reported since the first call, including those of later commits.
- **Tests.** `TestRetryOfAnIDThatAnotherCommitHasSettledNamesItsAbortedPredecessor` and the three after it, `TestRetainedAbortsAreBounded`, `cmd/jubilee/predecessorstore_test.go`, `clients/typescript/test/predecessor.test.ts`.
