# A session without a position keeps its history limit

State: fixed. No release has it.

Found by a model reading the [rules for later histories](../docs/internals/rollback-detection.md#sessions-and-later-histories). It was reproduced in a test that sets the limit directly, and not through a public interface.

**Cause.** Verifying a token without a position gives a session a history limit. `verifySession` returned early for a session with neither a position nor a requirement, so it never raised that limit.
A shard with a later history then refused the session's requests until they timed out.

**Fix.** The early return applies only to a session without a limit. The session has no position that a history could lack, so raising the limit permits nothing that a new session may not do.

**Cost.** One atomic load per call of a session without a position.

**Test.** `TestSessionWithALimitButNoPositionContinuesInALaterHistory`.
