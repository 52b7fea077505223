# Younger closures abort every attempt of a slow writer

State: open after an attempt.

Found by a model testing slow links. A client uploaded 3 MB at 10 Mbit/s and added to a counter, which 10 closures per second rewrote. About 25 attempts were aborted in 70 s.

**Cause.** A waiter aborts a holder at a fixed time after the agent's reply (Q7), although its writer is still sending another Prepare. That time stopped doubling at the fifth attempt, with 0.64 s on a fast shard.

**Attempt.** The time now doubles up to 5 s. The cost is that a writer that crashes in its eighth or a later attempt blocks others until that time or its orphan timeout.

**Still open.** The first attempts are wasted, so such a call needs several times its transfer time. A first round above 5 s never commits on a contended key.
A full fix must let a live writer extend its guards and its commit window, or send the contended keys last.

**Test.** `TestSlowWriterCommitsAmongYoungerClosures`, whose second half is expected to fail.
