# A gradual slowdown of a client's link refuses calls for a second

State: open after an attempt.

Found by a model testing [the service times](service-times.md). At 600 calls/s, the round trip between one client and all nodes rose from 2 to 200 ms within 2 s. 242 calls were refused within one second, and none later.
One step, and a rise over 0.5 s with 16 clients, refused none.

**Cause.** The window of a whole client shrinks from 150 ms of delay in transit. The client learns that the delay is no queue only when the window has halved, and one more round trip has passed. The waiting calls can start shedding before that.

**Attempt.** That test replaced a wait of several seconds, which had refused 2,189 calls. Idea: count the delay in transit only as far as the client's processors or the nodes report a wait.

**Test.** `TestReproduction/limits/client-link-slowdown-refuses-calls` is expected to fail.
