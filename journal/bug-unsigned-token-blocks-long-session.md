# An expired ID in a token stopped all commits of a long session

State: fixed.

Found by a model testing [unknown commits in tokens](bug-token-omits-unknown-commit.md), which caused it. No release has it. A service merged a request's token into a session that it kept.
The token had an expired ID, or the constant ID that needs no MAC, and 10 of 10 later commits failed. One `--session-token` did the same to the stored session of the command line.

**Cause.** The report of an expiry removed the ID only from later tokens. The session kept it until a waiver, like an ID of its own.

**Fix.** A merged ID leaves the session once a result has reported it as out of range, in Go, TypeScript and the command line, which stores it as a file of its own kind.
The session then equals one resumed from its token, so [the safety argument](../docs/internals/protocol/tokens.md) is unchanged. Calls in progress still fail.
I did not report the ID to them as aborted: it may have committed, and they would repeat it.

**Cost.** In a shared session, one caller's commit receives the report for another's token, as it does for an abort. Each expired ID fails one commit.

**Tests.** `TestExpiredIDOfATokenFailsOneRequest`, which had required the second failure and now requires it for an own ID, `TestReportOfAnExpiredMergedIDFailsTheCallsInProgress`,
`TestExpiredIDOfAMergedTokenFailsOneCommand`, and `unknowntoken.test.ts`. The mutations are `T2.removeMerged` and `T2.concurrentExpiry`.
