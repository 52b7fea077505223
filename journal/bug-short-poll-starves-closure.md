# A slow closure never ends beside calls of its session that cannot wait

State: open after an attempt.

- **Found by** a model testing [rule R7](bug-polled-key-starves-closure.md). A poller with a timeout of 500 ms starved 3 of 3 closures of 2.2 s. So did one that held a mutex which the closure needed.
- **Cause.** R7 ends a closure by delaying its session's other calls for one run, but by at most half of their timeout. A call that returns earlier with a newer state restarts the run.
- **Why it stays.** The closure would have to read two states or go backward, or the call miss its deadline, or other clients' writes stop. Release 1217076 let it read backward.
- **Test.** `TestClosureEndsWhileItsSessionPollsWithAShortTimeout` is expected to fail.
