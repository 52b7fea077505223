# A gradual slowdown of a client's link briefly refuses calls

State: open after an attempt.

Found by a model testing [the service times](service-times.md). At 600 calls/s, the round trip between one client and all nodes rose from 2 to 200 ms within 2 s. In 1 of 6 runs, 242 calls were refused within one second. After a rise to 300 ms within 3 s, 812 to 1,883 were in 11 of 15 trials.
One step, and a rise over 0.5 s with 16 clients, refused none.

**Cause.** The window of a whole client shrinks from 150 ms of delay in transit. The client learns that the delay is no queue only when the window has halved, and one more round trip has passed. The waiting calls can start shedding before that.

**Attempt.** That test replaced a wait of several seconds, which had refused 2,189 calls. Idea: count the delay in transit only as far as the client's processors or the nodes report a wait.

**Test.** `TestReproduction/limits/client-link-slowdown-refuses-calls` is expected to fail.
