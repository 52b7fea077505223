# A session token omitted the commits whose outcome was unknown

State: fixed.

Found by a model testing the manual's caveats on real processes, with no fault. A removal timed out while its Commit was in transit. The next request resumed the session's token
on another server and posted the card. The member read it, and the removal then committed: 10 of 10 trials. After the fix, 0 of 10 in each of three runs.

**Cause.** The unknown commits were state of the session object. A token had only the timestamp and the evidence, in Go, TypeScript and the coordinator's errors. The command line printed no token after a failure.

**Fix.** A token has one signed element for each unknown commit. [The rules and the safety argument](../docs/internals/protocol/tokens.md) are in the internals.

| Problem | Chosen | Rejected |
|---|---|---|
| Earlier releases refuse any new size or format version. | An element of the old size with the shard 2³¹ − 1, whose evidence they ignore. | A new format. The marker of expiring evidence: each parse would read the key files. |
| A cookie has an expired ID, and HTTP has no waiver. | One request fails for each such ID, with a final abort, and its token omits the ID. The session object keeps only [its own IDs](bug-unsigned-token-blocks-long-session.md) until a waiver. | Failing for ever. Dropping it silently. A refusal that is not final: the documented retry would pass with the error's token. |
| More IDs than 807 characters hold. | A constant, expired ID replaces the rest, so the same rule reports it. | Two IDs per element: TypeScript cannot split a signed element when one is resolved. |
| TypeScript has no key, and no reply after a timeout. | `NewTransactionId` returns a key that signs only such elements. | Unsigned IDs: a user could abort another's transaction. A signature request after the failure: it exceeds the timeout, and fails in the same outage. One for each commit: a cost on the main path. |
| TypeScript clients of 0.5.0 could not waive an ID in a token. | Their streams, which declare format 2, get no token with the call's own ID. | |

On real clusters of 0.4.0 and 0.5.0, their command line and coordinator accepted a token with such an element. The new command line and TypeScript client refused to post with it.

**Cost.**

- A token without an unknown commit has the same bytes as before. Its export takes the session's mutex once more. With them, it grows by 101 characters each.
- Programs see the session's errors in the next request too: one failed commit after an aborted one, and failed commits while its status shard is unreachable.
  Six tests of the board example failed for that, since it records and repeats its removals itself. It now waives before it exports.
- Unknown commits can take 4 of the 8 elements from [unverified positions](bug-merged-token-misses-rollback.md).
- Go programs and coordinators of earlier releases refuse an element that TypeScript has signed. They accept only the cluster's key, which a client must not have, so no encoding avoids that.
  A TypeScript session that meets such a coordinator fails one commit with `unsettled_commit`.
- A TypeScript client whose commits all have the caller's IDs sends one more request per minute.
- Merging an earlier token again adds its ID again. That fails one more commit. [A watch did so without end](bug-watch-token-repeats-unknown-commit.md).

**Tests.** `unknowntoken_test.go` in the root package and in `internal/server/coordinator`, `internal/protocol/token/unknown_test.go`, and `clients/typescript/test/unknowntoken.test.ts`.
The audit now makes half of its commits after an abandoned one with only the token.
The mutations are `T2.exportUnknown`, `T2.exportExpired` and `T2.mergedExpired`.
`TestOverlappingCommandsLoseNoSessionState` compared whole tokens of sessions with different unknown commits. It now compares their first elements, and the IDs as before.
