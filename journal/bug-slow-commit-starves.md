# Younger closures abort every attempt of a slow writer

State: open after an attempt.

Found by a model testing slow links. A client uploaded 3 MB at 10 Mbit/s and added to a counter, which 10 closures per second rewrote. About 25 attempts were aborted in 70 s.

**Cause.** A waiter aborts a holder at a fixed time after the agent's reply (Q7), although its writer is still sending another Prepare. That time stops doubling at the fifth attempt, with 0.64 s on a fast shard.
The writer also retracts its own attempts, because the upload keeps a shard silent.

**Attempts.** With that time doubling up to 5 s, the call took 15 to 20 s. When the writer also declared a hold time after two slow rounds, and renewed it each second, the call took 7.5 to 10 s.
Both were undone, because [other writers then wait for the upload](bug-slow-upload-stalls-key.md).

**Still open.** A commit whose first round exceeds that time fails on a contended key. A fix must not hold the key during the upload. Sending the contended keys last has not been tried.

**Test.** `TestSlowWriterCommitsAmongYoungerClosures`, whose second half is expected to fail.
