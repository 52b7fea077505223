# Calls that waited for a shard resumed too slowly on slow disks

State: fixed.

- **Found by** a model testing [the window for resumed calls](bug-replay-refuses-healthy-calls.md), which caused it.
- **Symptom.** A shard with syncs of 120 ms returned after 5 s. 337 to 465 of 600 waiting commits timed out on an idle cluster.

**Causes.** The window doubled once per call latency, or 0.5 s, so it needed 4.5 s for 600 calls even if the nodes reported no queue.
And a node whose disk has become slow reports a queue until it has learned the new latency. The backlog yielded to that report, although no other call existed.

**Fix.** A call leaves the window after 112 ms if its nodes then show no queue, since it only waits for the store.
The client also records whether it has new calls. If so, the backlog yields as before. If not, it yields only to other clients: when the time in transit of four replies
confirms the report, or when the report would refuse their calls. A slow disk adds nothing to the time in transit.

| Real processes on a busy host: failed of 600, one run each | Before | After |
|---|---|---|
| Syncs of 120 ms; 1 and 8 clients | 469, 341 | 0, 0 |
| The same with 8 clients and 30 other commits/s, none of which failed | 7 | 0 |
| Syncs of 250 ms; the commits start at once, or over the 5 s | 584, 310 | 0, 396 |

**Rejected.**

- Leaving the window after 112 ms in any case. On CPU-bound nodes at 80% load, healthy commits failed in 3 of 6 runs, and in none of 6 before. Two of the three also had failures during the cut.
- The time in transit of one reply. On a busy host, 370 of the 600 commits failed.
- Confirming every report by the delay in transit. On CPU-bound real nodes, only half of the reports above 20 ms had even 5 ms of it.
- The delay above the normal time in transit, instead of that time. A client with few requests learns a queue as normal, and the p99 of other clients rose from 1 to 5 s in the model.

**Cost.** In the model, 16 clients had only a backlog, and 16 others loaded the nodes. At 90% load the p99 of the latter rose from about 3 to 4.7 s, and at 80% it did not rise. None of their calls failed.

The reproduction of the earlier bug was inconclusive on the shared host. In alternating runs it failed in 5 of 10 before, and in 5 of 10 with a variant that used one reply. In one run of the final
code, 4 of 5,869 healthy commits failed, and only 9 calls left the window early. It should be repeated on an idle host.

**Limit.** A backlog still yields to a node that has not yet learned its disk's latency, if there are new calls or if the report would refuse them, as with syncs of 250 ms. That belongs to [slowdown-refuses-light-load](bug-slowdown-refuses-light-load.md).

**Tests.** `TestWholeBacklogResumesOnIdleNodesWithSlowSyncs` failed in 15 of 20 runs without the fix. `TestResumedCallYieldsToNewCallsAndConfirmedQueues` checks each rule.
