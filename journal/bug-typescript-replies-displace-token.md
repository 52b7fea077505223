# Many overlapping TypeScript reads displace the token of a replaced cluster

State: fixed.

Found by a model [reviewing the fix for one such read](review-of-clock-and-token-fixes.md), on real processes. A new session began 20 reads of a cut-off shard, and committed a removal.
The reads ended in a restored cluster, where their key kept changing. The session then posted a card there, which the removed member read. If the key does not change, the reads return equal tokens, and the post is refused.

**Cause.** A session keeps the tokens of its last 8 replies. The replies of the new cluster displaced that of the removal.

**Fix.** It also keeps the reply with the lowest timestamp, until a call that sent it gets a token. A restore sets the clocks above those of its source, so that reply is of the replaced cluster if any is.
In an export it follows the elements of the latest reply.

**Limits.** An export omits it if the latest reply alone fills the token.

**Cost.** One sort of the remaining tokens per reply. There are none unless calls overlap, or the session [has a watch](bug-typescript-watch-keeps-retired-token.md).

**Tests.** "the replies to many overlapping calls do not displace a token of a replaced cluster" in `token.test.ts`, and `TestReproduction/connectors/typescript-replies-displace-token`. Both failed before the fix.
