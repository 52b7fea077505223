# The oracle required a token to cover a write that a failed condition does not reveal

State: fixed.

Found by the final run of new seeds: 21127608, 21335835 and 21369341 at 427e9cde, three of the first 400,000. Each reported `session`.

**How it showed.** A commit requires version v of a key. Writes W1 and W2 have followed v, and both are acknowledged. The key's agent knows that W1 has committed, but has not heard the outcome of W2.
By rule C17 it refuses at once, and the session token rises to W1. The oracle evaluated the condition after W2, and required the token to cover W2.

**Cause.** The oracle was wrong, not the product. A replaced version never returns, so the condition is false after W1, after W2 and in every later state.
The caller learns only that some write follows v, and its token covers one. Its later reads return W2 by P1, and whoever sees its later commits sees W2 by P7. Neither needs a token, and the oracle checks both as before.

**Rejected.** The agent could ask the status shard of W2 before it refuses. No answer to any caller would change, and the refusal would wait for a shard that the commit does not touch.

**Fix.** For a commit's condition on a version other than 0, the token must cover a write that follows that version. The condition must still be false after all acknowledged writes.
Conditions of reads, and all other kinds, keep the former rule.

**Test.** `TestOracleRequiresATokenThatCoversTheFailureOfACondition`. One of its eight cases failed with the former oracle, and six require a violation. The three seeds pass.
