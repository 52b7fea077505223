# One slow store server stops the large commits of the others

State: fixed. No release has it.

Found by a model testing [the pacing for slow disks](bug-large-commits-abort-on-slow-disk.md). Three agents used two etcd servers, and one replied 800 ms later.
Of ten commits of 100 KB per second on the other server, 53% to 67% were refused as overloaded. 0.5.0 refused none.

**Causes.** A node had one latency, window and grant for all its shards. It also took each latency for a lack of bandwidth, and shrank its window to one Prepare of any size.

**Fix.** A node has one queue for each store server. They share the memory, and one below its equal share may use the half that is kept for priority.
The window and the least grant stay at 1 MiB or more, which the largest value needs anyway. An outside store keeps the lease of 250 ms until its Prepares take 3 s.

Commits that succeeded in 20 s, of about 200 for each server. Each figure is one run on three cores of a busy host, most beside another cluster. The first of 0.5.0 is the tester's.

| Delay | Server | 0.5.0 | After |
|---|---|---|---|
| 800 ms | Fast | 205; 206; 226 | 206; 185; 211; 200, with medians of 10 to 35 ms |
| 800 ms | Slow, and saturated by this load | 170; 54; 24; 15 | 87; 90; 48; 29 |
| 400 ms | Slow | 219; 183, with medians of 1.3 to 1.4 s | 211, median 3.1 s |

Three variants were dropped after one run each. Ignoring the latency of outside stores gave 49 on the saturated server. Requiring reservations only from 3 s on gave 133 at 400 ms.
A reservation without a status query needs no store request, and gave a median of 2.5 s there, but its reply would mark a shard with a hung store as healthy.
A window that follows the growth of the latency was not built: agents that share a server each see the load of the others as its base.

The tester also computed that an idle node stayed slow for its next 10 to 25 large Prepares. A result now weighs more the older the previous one is, and replaces it after 30 s
(`TestFirstResultAfterAnIdlePeriodReplacesTheLatency`). Time alone resets nothing, since the first attempt on a store that is still slow would then time out.

**Why it is safe.** Only admission changes.

**Cost.** A large commit on a slow server still needs a reservation. At 400 ms it took over twice as long as with 0.5.0, which the reservation explains only in part. An agent can have 2 MiB of large Prepares in progress for each server.
An outside store that lacks bandwidth is paced only from 3 s on; that was not measured. With the bundled store, a node still has one queue.

**Tests.** `bulkservers_test.go` of the agent host, and `TestSlowStoreGetsSeveralPreparesBelowTheLargestValue`. `TestSlowStoreGetsOneLargePrepareAtATime` now uses Prepares of 1 MiB.
