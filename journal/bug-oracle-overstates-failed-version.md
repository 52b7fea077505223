# The oracle required a token to cover a write that a failed condition does not reveal

State: fixed.

Found by the final run of new seeds at 427e9cde: 21127608, 21335835, 21369341 and 21591672, four of the first 700,000. Each reported `session`.

**How it showed.** Writes W1 and W2 of a key are both acknowledged. The key's agent knows that W1 has committed, but has not heard the outcome of W2. A commit's condition fails, and the session token rises to W1.
The oracle evaluated the condition after W2, and required the token to cover W2.

- In three seeds the condition named a version before W1, which rule C17 refuses at once.
- In the fourth it required an absent key, and W2 wrote a field. The read of rule C15 found the item without waiting for that write.

**Cause.** The oracle was wrong, not the product. A replaced version never returns, and no write of a field removes an item. So the condition is false after W1 and after W2, and the caller learns nothing of W2.
Its later reads return W2 by P1, and whoever sees its later commits sees W2 by P7. Neither needs a token, and the oracle checks both as before.

**Rejected.** The agent could ask the status shard of W2 before it refuses. No answer to any caller would change, and the refusal would wait for a shard that the commit does not touch.

**Fix.** For a commit's condition on the whole item, the token must cover a state from which the condition stays false through all acknowledged writes.
Conditions of reads, and those on fields and counters, keep the former rule. A first version of the fix covered only versions, until the fourth seed.

**Test.** `TestOracleRequiresATokenThatCoversTheFailureOfACondition` has eleven cases, of which eight require a violation. The four seeds pass.
