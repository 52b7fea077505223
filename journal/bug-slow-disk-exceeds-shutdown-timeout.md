# A node with a slow disk exceeds its shutdown timeout

State: fixed.

Found by a model testing with random faults on a starved host: after SIGTERM, a storage node left Raft at once, but exited with code 1 after `--shutdown-timeout`.
That run left no stack trace. The same symptom repeats with syncs of 400 ms and 6 replicas, or 130 ms and 24. Six stops after a cut with message faults took at most 0.32 s.

**Cause.** A closing node flushed all replicas in turn, with several syncs each and no time limit. The flushes only shorten the next start; no data was lost.

**Fix.** It starts no flush later than 3 s after its Raft loop has ended. The two stops now take 4.4 and 3.1 s, and exit with code 0.

**Cost.** The next start replays the log of the other replicas, as after a crash.

**Test.** `TestCloseOnASlowDiskSkipsFlushes`.
