# Younger closures aborted every attempt of a slow writer

State: fixed.

Found by a model testing slow links. A client uploaded 3 MB at 10 Mbit/s and added to a counter, which 10 closures per second rewrote. About 25 attempts were aborted in 70 s.

**Cause.** A waiter aborted a holder at a fixed time after the agent's reply (Q7), although its writer was still sending another Prepare. The writer also retracted its own attempts, because the upload kept a shard silent.

**Fix.** That time doubles up to 5 s, which alone left 15 to 20 s for this call. After two slow rounds, the writer now declares a hold time, and renews it while it works on the attempt (Q10). The call takes 7.5 to 10 s.
Safety depends on none of these durations.

**Cost.** The first two attempts are still wasted. Others wait for a slow attempt, and up to 5 s after its writer has crashed. A guard is not renewed, so it lasts at most 11.4 s, against 6.4 s before.

**Tests.** `TestSlowWriterCommitsAmongYoungerClosures`, `TestHoldTimeOfAttemptIsBounded` and `TestStalledAttemptsDeclareHoldTimeOnlyIfLarge`.
