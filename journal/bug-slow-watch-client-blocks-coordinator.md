# One slow client's watches fail other callers' reads

State: fixed.

Found by a model testing watches and change feeds. An application server with 12,000 watches of changing cards of 4 KiB had a link of 2 MB/s. 83 of 388, 13 of 333 and 71 of 356 small reads of another caller failed, in one run with "limit of 8192 calls". With 4,000 watches none failed.

**Cause.** Each snapshot held a call's share of the budget until it was written, and a stream that waits for its turn on a slow connection never counts as stalled.

**Fix.** Each connection has a queue (`coordinator/snapshotqueue.go`), which bounds the snapshots that it is sending. A watch that finds no room drops its snapshot, waits in arrival order, and reads again.
A snapshot costs its size instead of a call's share, and all together get half of the budget.

- Waiting with the snapshot would bound no memory. Waiting before each read would let the watches of a cut-off shard fill the queue. The second read frees its share after 1 s for that reason.
- A proxy's connection carries many callers. So a write that waits for the window of its own stream frees its share, and the stall policy covers it.

**Argument.** The second read is a full read of the watch's session, with its conditions, and its result is sent even if it is unchanged. So a drop only skips a state.
For W7, a watch that has not reached its write 4 s after the start of the first read sends an interruption, which does not wait in the queue.

**Result.** No read of about 360 failed, in 3 of 3 runs and in one with a paused client. The slow client got 440 snapshots per second, the rate of its link, and each of its watches had one within 30 s.

**Cost.** On a congested connection a snapshot takes two reads. If the callers behind a proxy leave half of the budget unread, other watches fail with `unavailable` until the stall policy resets those streams.

**Tests.** `TestWatchesOfABlockedConnectionLeaveCapacityForOthers`, `TestUnreadWatchesLeaveTheirConnectionToOthers`, `TestBusyConnectionsShareAQuarterOfTheBudgetForSnapshots`
and `TestReproduction/changes/slow-watch-client-blocks-coordinator`.
