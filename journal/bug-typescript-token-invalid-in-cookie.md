# An exported token is not valid in a cookie

State: not reached.

- **Found by** a model testing [merged tokens](bug-merged-token-misses-rollback.md).
- **Trigger.** A TypeScript session exports its token after overlapping calls or a merge.
- **Symptom.** The token has commas, which strict cookie libraries refuse unless it is percent-encoded. After three concurrent reads, hapi refused 100 of 100 cookies, and none after sequential reads.
- **Cause.** 7ff0dc0 joins unverified tokens with commas. By the code, Go's `FormatToken` does too. An exported token needs another separator.
- **Test.** None.
