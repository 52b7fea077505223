# A TypeScript session posts in a restored cluster that lacks its removal

State: fixed.

Found by a model testing the clients. A new session began a read of a cut-off shard, and committed a removal. The switch to a restored cluster came within that read's timeout.
The session then posted a card there, which the removed member read: in 3 of 3 runs with a restart of the coordinator, and 1 of 3 without. Without the read, the post is refused.

**Cause.** Every attempt of a call sends the tokens that the session had at its start, here none. So the read returns a token of the new cluster.
The next call discards the old token, because it is invalid and older than a valid one (`TokenSet.runRequest`). [A Go session](bug-go-session-loses-removal-at-restore.md) counts its calls in progress.

**Fix.** A call discards only merged tokens that are invalid as a whole. An invalid element of the session's own replies fails the call, and so does one that was merged in one token with a valid element, as after an export.
Sending the current tokens with each attempt would miss a reply that is in transit, and would change a repeated commit.

**Cost.** Such an element can also have a retired key. The call [discards a merged one](bug-rotation-admits-lost-session.md) if a coordinator accepts its whole token. Otherwise the call now fails with `invalid_argument`.

**Tests.** "a reply of another cluster does not supersede the session's own token, also after an export" in `token.test.ts` failed without the fix. On real processes: `TestReproduction/connectors/typescript-session-outlasts-restore`.
