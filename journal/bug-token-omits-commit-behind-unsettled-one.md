# A token omits an unknown commit that follows an unsettled one

State: fixed.

Found by a model testing the tokens of API callers on real processes. A removed member could read a later card.

**Symptom.** During an outage, a caller of the API makes two commits and keeps the newest token. The first, an edit, ends unknown. The second, a removal, gets `unavailable`
without a `Rejection`, which also means an unknown outcome. But its token names only the edit. After the outage, a post with that token commits without the removal:
at once if the edit had committed, and otherwise after the caller has repeated the edit, which is all that the error names. That breaks P3. Without the edit, the post fails and names the removal.

**Cause.** `Commit.finishRefused` treats `ErrUnsettledCommit` as a refusal, and does not add the ID to the session. A Go caller sees that class, as do the command line and TypeScript.
The coordinator's `errorCodes` has no entry for it, so the API reports an unknown outcome. `ErrClosed` from `beginCall` takes the same path.

**Fix.** `executeCommit` adds the ID to the token whenever its error has no `Rejection`. One predicate now decides both, so the rule also holds for `ErrClosed` and for any later unclassified error.
A new non-final `Rejection` was rejected: existing callers and `Execute` streams would still see `unavailable`, and take it for an unknown outcome.

**Cost.** Each commit during an outage adds an ID. Above 7, [the constant ID](../docs/internals/protocol/tokens.md) replaces the rest and fails one commit, after which the caller must check all its unknown ones.

**Tests.** `TestTokenCarriesTheCommitsBehindAnUnsettledOne` with the mutation `T2.unstatedRefusal`, and `TestTokenOfAClosedClientCarriesTheRefusedCommit`.
`TestReproduction/sessions/token-omits-commit-behind-unsettled-one` repeats the case on real processes.
