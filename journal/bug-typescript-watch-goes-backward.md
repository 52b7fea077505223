# A TypeScript watch yields a state older than its session's

State: fixed. 0.5.0 has it.

Found by two models, testing watches and the clients. With no fault, a loop removed a member through the watch's session, and the next result had that member: 60 of 60 trials.
It also yielded the old access list after the session had read the card.

**Cause.** The client buffered the latest snapshot, and never compared it with the session. A snapshot in flight had the same effect.

**Options.**

- Replace an outdated snapshot by a `Read`. Rejected on paper: the coordinator omits a result that equals the one it sent last. If the `Read` shows B and named fields return to A, the watch stays at B for good.
- Treat every snapshot as an invalidation, and read. That doubles all reads, and has the same flaw.
- Open a new stream with the session's token. Chosen: one mechanism also serves reconnections.

**Fix.** A snapshot is yielded only if it arrives while the loop waits, and its timestamp is at least the session's. A snapshot at timestamp T has every commit up to T, so it has all that the session has seen.
The first snapshot of a stream that was opened during the wait is exempt. It is a read that began after the loop asked, and without the exemption a busy session would starve its watches.
A call that overlaps that read is not ordered with it, as for two overlapping calls of `read`. A later snapshot can lack a commit of another session that was acknowledged while it was in transit.

**Cost.** At most one further read per snapshot. A loop with a body of 5 ms on a constantly written key got 54 to 88 results/s, against 65 to 152, in alternating runs on four busy cores. A loop that keeps up pays nothing, unless other calls advance its session.
A model that reviewed the fix measured that case: 1,000 watches of a session that commits every 20 ms opened 3,964 streams for 11,000 results. Node.js took 11.8 s of CPU time, against 4.0 s with 0.5.0.

**Tests.** In `watch.test.ts`: "a watch has its session's own write" (in flight, and received), "a slow loop gets a state that is not older than its request",
and "the watches and calls of one session never go backward beside another writer", which checks every sequence of three calls.
