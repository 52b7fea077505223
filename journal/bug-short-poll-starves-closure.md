# A slow closure never ends beside calls of its session that cannot wait

State: impossible.

- **Found by** a model testing [rule R7](bug-polled-key-starves-closure.md). A poller with a timeout of 500 ms starved 3 of 3 closures of 2.2 s. So did one that held a mutex which the closure needed.
- **Cause.** R7 ends a closure by delaying its session's other calls for one run, but by at most half of their timeout. A call that returns earlier with a newer state restarts the run.
- **Why no fix exists.** Between the two reads of any run, another client's write is acknowledged, and a poll then starts and reaches its deadline. If the poll succeeds, it returns that write (P1).
  The second read must then return it too (P3), and must equal the first to be a snapshot. So the run ends only if the polls fail or the writes stop for its whole duration, which starves those calls instead.
  Release 1217076 let the closure read backward.
- **Review.** Another model accepted this for polls whose timeout is under one run, and for those that the closure waits for. Between one and two runs, the cause is the limit of half of the timeout.
  A larger share would fix most of that range, and time out more polls. It is not tried.
- **Shorter closures end.** [A run with shared locks](bounded-reads.md) does stop the writes, for closures of up to 4 s. `TestClosureEndsWhileItsSessionPollsWithAShortTimeout` now passes, also with 2.2 s.
- **Test.** `TestClosureLongerThanALeaseEndsWhileItsSessionPolls` is expected to fail.
