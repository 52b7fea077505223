# After a rotation, a newer token admits the token of a lost history

State: fixed.

0.5.0 does not have it.

Found by a model [reviewing the retired keys](review-of-clock-and-token-fixes.md), on real processes. A restore discarded a session's removal. A commit with that session's token and a newer one, joined by a comma, was refused.
The operator then rotated the session token key, which the manual names as the way to end every earlier session. The same commit, with a token of the new key, now succeeded.

**Cause.** `Parse` [omitted an element of a retired key](bug-typescript-exports-retired-element.md), with its evidence, if any element of the text superseded it. TypeScript joins the tokens of a request by commas, so that also bypassed [its check of the session's own replies](bug-typescript-session-outlasts-restore.md).

**Fix.** Only an element of the same token supersedes a retired one, as in an export of TypeScript. Tokens that commas join must each be valid, as in 0.5.0.
A TypeScript call discards the invalid element of a merged token if a coordinator accepts that token as a whole.

**Safety.** `Parse` accepts a subset of the texts that it accepted before, with the same result. TypeScript discards only what the coordinator would omit.

**Cost.** That call sends one more request per such element. A TypeScript session fails after `finish` if its last calls overlapped `switch` and one reply has the old key, like a session whose last call preceded `switch`.

**Limits.** TypeScript and the command line still discard a merged token of a retired key beside a newer one, as in 0.5.0. The export of such a TypeScript session is accepted too.

**Tests.** `TestRetiredElementThatNoValidOneSupersedesIsRefused` has three more cases, and failed without the fix. Its other cases and `TestEveryModificationOfJoinedElementsIsRefused` now attach the retired element by a period, so that they still reach their checks.
"a session continues from an export with an element of a retired key" in `rotation.test.ts` fails without the TypeScript part. On real processes, the commit is refused again.
