# The contended-progress check used IDs that expired in the lock queue

State: fixed.

Found by a model running `jubilee simulate --seed 13931 --profile synchronized-reads`.

**Cause.** The check was wrong. Its four probes supplied their own IDs, with a retention of 15 ms, and waited 19 ms for each other's locks.
The protocol must refuse an expired ID. A real cluster's retention is at least 5 s.

**Fix.** A probe whose ID has expired continues with IDs dated 50 ms ahead. All four must still commit within the same timeout, and `false-expiry` still applies.

**Cost.** None in the product. Random seeds had detected the mutation `V5.allMembers` only through such an expiry; a scripted test now detects it.

**Test.** `TestContendedProgressWithIDsThatExpireInTheLockQueue`.
