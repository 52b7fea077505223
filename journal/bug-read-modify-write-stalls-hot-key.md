# One read-modify-write stops a hot key

State: open.

Found by a model reading [the measurements](latency-makes-work.md) of [hot keys](hot-and-saturated-nodes.md) on separate machines. One closure or condition stopped a key with thousands of blind writes per second for 1.5 to 2 s. By calculation, `boards` does that to one of its 20 hottest cards about once in 20 s.

**Suspected cause.** It waits for all undecided versions of the key, and then holds the key for its own rounds (C3).

No fix has been tried yet.

**Test.** None shows it.
