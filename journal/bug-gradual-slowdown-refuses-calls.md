# A gradual slowdown counts as overload for about a minute

State: open.

Found by a model testing overload, memory and scale. At 600 calls/s, the round trip between the nodes rose from 2 to 150 ms within 2 s. 65 to 90% of the calls were refused for about 50 s, in 5 of 5 runs. After a rise over 5 s, three quarters were still refused when the run ended at 60 s.
After the same rise in one step, none of 17,948 calls was refused from second 30 on. The estimator alone needs about 100 s in a model, not the 5 to 20 s of [an earlier entry](overload-latency.md#not-reached).

**Suspected cause.** The base latency is the least one of the whole slow period (`delay/base.go`), which is that of the start of the ramp. That selects the longest wait, and then assumes too low a latency.

No fix has been tried yet. Idea: use the least latency of the last few seconds.

**Test.** `TestReproduction/limits/gradual-slowdown-refuses-calls` is expected to fail.
The figures are of 0.5.0. The script needs an idle machine, and has not run on 0.5.1.
