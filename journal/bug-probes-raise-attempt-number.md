# A commit that had waited for a blocked key got the longest timeouts

State: fixed.

Found by a model reading the writer, and confirmed by a unit test only.

**Cause.** Each probe of a blocked key counted as an attempt, and the agents' timeouts double with that number. If the writer then crashed, its versions stayed for up to 16 s instead of 1 s.

**Fix.** A probe has the number of the previous attempt, with a new nonce. It sends no Begin and never commits, so its order among the attempts has no effect. There is no known cost.

**Test.** `TestBlockedCommitRepeatsOnlyItsBlockedKey`.
