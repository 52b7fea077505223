# A token omits an unknown commit that follows an unsettled one

State: fixed.

Found by a model testing the tokens of API callers on real processes. A removed member could read a later card.

**Symptom.** During an outage, a caller of the API makes two commits and keeps the newest token. The first, an edit, ends unknown. The second, a removal, gets `unavailable`
without a `Rejection`, which also means an unknown outcome. But its token names only the edit. After the outage, a post with that token commits without the removal:
at once if the edit had committed, and otherwise after the caller has repeated the edit, which is all that the error names. That breaks P3. Without the edit, the post fails and names the removal.

**Cause.** `Commit.finishRefused` treats `ErrUnsettledCommit` as a refusal, and does not add the ID to the session. A Go caller sees that class, as do the command line and TypeScript.
The coordinator's `errorCodes` has no entry for it, so the API reports an unknown outcome. `ErrClosed` from `beginCall` takes the same path, which was only read.

**Fix.** Since 38908db0, `executeCommit` adds the ID to the token whenever its error has no `Rejection`. So a long outage can fill the token's 7 IDs.

**Test.** `TestReproduction/sessions/token-omits-commit-behind-unsettled-one` repeats the case on real processes.
