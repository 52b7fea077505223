# The short lease of a hot key starves a distant closure

State: fixed. No release has it.

Found by a model [reviewing the commit protocol](review-of-monotonic-conditions.md). A list on three real nodes got 2,000 blind field writes per second. A client with a round trip of 700 ms ran closures on the whole list, one at a time.

| Nodes | Closures that committed within 10 s | Their latency |
|---|---|---|
| 0.5.0 | 5 of 5 | Up to 6.9 s |
| Before [the short timeouts](bug-read-modify-write-stalls-hot-key.md) | 11 of 11 | Up to 8.0 s |
| With them | 3 of 9 | 9.3 to 9.9 s |
| With the fix | 10 of 10 | Up to 8.8 s |

The host was busy, so the median of the blind writes varied from 54 to 264 ms between the runs. The rows have one, two, three and three runs.

**Cause.** A run's time excludes its first read, so a lease covers the client's round trip only by doubling with each run. From 3 commit latencies instead of 16, that took two or three more runs.
The stall timeout of a distant blind write doubled likewise. The lease of a one-shot read never doubles.

**Fix.** Only the locks of a first run (Q5), and the versions and guards of a first attempt, get the short timeouts. In the latency model, the closure and a blind write take as long as without them: 7.0 and 2.9 s, instead of a timeout and 5.8 s.

**Cost.** A client that crashes in a retry, or after a one-shot read, stops the key as long as in 0.5.0.

**What remains.** A distant closure still needs several runs on any key with blind writes. The writer could add its round trip to the lease.

**Test.** `TestDistantWritersOfHotListCommit`, and the mutations `Q7.hotKeyRetry` and `Q4.hotKeyLaterRun`.
