# A TypeScript session posts in a restored cluster that lacks its removal

State: open.

Found by a model testing the clients. A new session began a read of a cut-off shard, and committed a removal. The switch to a restored cluster came within that read's timeout.
The session then posted a card there, which the removed member read: in 3 of 3 runs with a restart of the coordinator, and 1 of 3 without. Without the read, the post is refused.

**Cause.** Every attempt of a call sends the tokens that the session had at its start, here none. So the read returns a token of the new cluster.
The next call discards the old token, because it is invalid and older than a valid one (`TokenSet.runRequest`). [A Go session](bug-go-session-loses-removal-at-restore.md) counts its calls in progress.

**Idea.** Send the session's current tokens with each attempt.

**Test.** `TestReproduction/connectors/typescript-session-outlasts-restore` is expected to fail.
