# A slow closure never ends while its session polls a busy key

State: open after an attempt.

Found by a model testing [an earlier fix](bug-closure-read-goes-backward.md). A read-only closure read a list twice, 500 ms apart. Another client wrote it 50 times per second, and another goroutine
read it in the closure's session. 30 of 30 closures timed out. Release 1217076 ended them, with a state older than the session had seen.
A closure over ten pages of the list, at 50 ms each, starves alike beside an access check on it. The model that found this judged it worse than the wrong answer.

**Cause.** The second read must equal the first, to be a snapshot, and include what the session has seen, not to go backward. If the key changes in every run, both cannot hold.

**Attempt.** Following only the calls that have the closure's context let these closures end, but reads then went backward. A timeout is preferred to a wrong answer, so the attempt was undone.

**Not tried.** Logging the fields and values that a call has seen would spare the access check. Locking the key for the run, or delaying the session's other calls, would move the wait to other callers. A closure with a session of its own is not affected.

**Test.** `TestClosureEndsWhileItsSessionPollsABusyKey` is expected to fail.
