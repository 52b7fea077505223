# A closure read an older state than its session had read

State: fixed.

Found by a model testing [an earlier fix](bug-shared-session-starves-read-only.md). A closure read a list, its session then read that a member was removed, and the closure's next read had the member, in 20 of 20 trials.

**Cause.** A repeated read followed the token only after the session's writes, or after a call with the closure's context.

**Fix.** The session also logs the keys of its reads, failed conditions and finished closures, and each merged token.
An entry counts only if its snapshot is later than the run's, so closures that merely overlap do not restart each other.

**Cost.** A slow closure that reads a busy key twice restarts in every run in which its session reads that key, or merges a token, in between.

**Test.** `TestClosureRereadsKeyThatItsSessionHasSeenChange`.
