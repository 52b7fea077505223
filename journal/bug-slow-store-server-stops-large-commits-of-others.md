# One slow store server stops the large commits of the others

State: fixed. No release has it.

Found by a model testing [the pacing for slow disks](bug-large-commits-abort-on-slow-disk.md). Three agents used two etcd servers, and one replied 800 ms later.
Of ten commits of 100 KB per second on the other server, 53% to 67% were refused as overloaded. 0.5.0 refused none.

**Causes.** A node had one latency, window and grant for all its shards. It also took each latency for a lack of bandwidth, and shrank its window to one Prepare of any size.

**Fix.** A node has one queue for each store server. They share the memory, and one below its equal share may use the half that is kept for priority.
The window and the least grant stay at 1 MiB or more, which the largest value needs anyway. An outside store keeps the lease of 250 ms until its Prepares take 3 s.

Commits that succeeded in 20 s, of about 200 for each server. Each figure is one run on three cores of a busy host.

| Delay | Server | 0.5.0 | After |
|---|---|---|---|
| 800 ms | Fast | 205 (the tester's run) | 206, median 12 ms |
| 800 ms | Slow, and saturated by this load | 54 (170 in the tester's run) | 87 |
| 400 ms | Slow | 219, median 1.4 s | 211, median 3.1 s |

Ignoring the latency of outside stores altogether gave 49 on the saturated server. A window that follows the growth of the latency was not built: agents that share a server each see the load of the others as its base.

The tester also computed that an idle node stayed slow for its next 10 to 25 large Prepares. A result now weighs more the older the previous one is, and replaces it after 30 s
(`TestFirstResultAfterAnIdlePeriodReplacesTheLatency`). Time alone resets nothing, since the first attempt on a store that is still slow would then time out.

**Why it is safe.** Only admission changes.

**Cost.** A large commit on a slow server still needs a reservation, which doubled its latency here. An agent can have 2 MiB of large Prepares in progress for each server.
An outside store that lacks bandwidth is paced only from 3 s on; that was not measured. With the bundled store, a node still has one queue.

**Tests.** `bulkservers_test.go` of the agent host, and `TestSlowStoreGetsSeveralPreparesBelowTheLargestValue`. `TestSlowStoreGetsOneLargePrepareAtATime` now uses Prepares of 1 MiB.
