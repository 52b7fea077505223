# TypeScript watches beyond a proxy's stream limit hang silently

State: fixed.

Found by a model testing outside systems. Of 150 watches through HAProxy, which permits 100 streams per connection, 50 had no snapshot, interruption or error after 30 s, in 3 of 3 runs of 0.5.0.

**Cause.** All watches of a URL share one HTTP/2 session. Node.js queues the excess streams, and the pings succeed.

**Fix.** [A watch that may be stale reports an interruption](bug-watch-stale-behind-cut-status-shard.md), and that includes one whose stream is queued. The same case then had 100 watches with a snapshot and no silent one, in 3 of 3 runs.
The client now also opens another connection at the peer's limit, so all 150 get their snapshots.

**Cost.** Until the first connection to a URL has reported its limit, all watches but one wait.

**Test.** In `watch.test.ts`: "watches beyond the stream limit of a connection get their snapshots".
