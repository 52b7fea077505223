# A call in progress ignores an abort that another call reports

State: fixed. 0.5.0 has it.

Suspected by a model checking histories, and reproduced by two models testing the clients. A removal ended unknown, and another call of the session reported its abort. A post that had started earlier then committed.
That was a TypeScript closure, or a Go commit that waited for a cut-off shard.

**Cause.** TypeScript listed the predecessors again at the commit, when the report had removed the ID. Go consulted its list of reports only at the start of the operation.

**Fix.** TypeScript keeps Go's list of reports, and checks it just before the first attempt of every commit. Go checks it before each attempt. No attempt of the call can commit at that point,
and a caller's ID is settled first, so the error is true. It costs one uncontended lock operation per attempt.

**Tests.** `TestCommitThatWaitsForItsShardFailsAfterAReportedAbort`, and "a closure fails if a commit reports the abort of a predecessor" in TypeScript.
