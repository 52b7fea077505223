# Large commits abort each other on a slow disk

State: fixed.

Found by a model that measured [C14](bug-large-commits-livelock.md) on a saturated disk. It repeats with three nodes on one device that writes 30 MiB/s and flushes in 20 ms.
Four callers commit four values of 1 MiB 0.6 times per second. 24 callers commit nothing, while the nodes remove 8 aborted versions per second.

**Causes.**

1. An unanswered Prepare left the node's window after 250 ms. So each node started 8 MiB/s, whatever its store completed, and counted that as its capacity.
2. The 4 MiB that a node always granted took seconds. Meanwhile the attempt's other versions reached the orphan timeout of 1 s, or the Prepare its own 2 s. C13 does not count the time in the queue.
3. A copy of an unanswered Prepare was queued again as new work, and could be refused.

**Fix.** The node measures its large Prepares. The lease follows their execution time, the window and the least grant shrink in proportion, and only successes count as capacity.
A node that takes over 0.5 s requires reservations, and reports its latency. The writer passes the largest to all shards, which lengthen the attempt's timeouts. A copy goes directly to the agent.

| Step | Commits/s of 24 callers (one run of 30 s) |
|---|---|
| c06a2b86 | 0 |
| The lease, the least grant and the timeouts follow the latency; the oldest refused transaction has priority at once | 0.33. Calls took 4 to 8 s, and 9 failed without a refusal. |
| **Also the window; priority only after 1 s** | 0.50, as with four callers. 4 failed without a refusal. |

Three further runs gave 0.40, 0.40 and 0.47, against 0.37 with four callers in the same phase, and 0 with 398f0573. 256 callers got 0.50. At 10 MiB/s with a timeout of 30 s, 24 callers got 0.16 after 0.24 with four.

With conditions on two further keys, 24 callers first got only 0.20. Longer guards gave 0.20 and 0.33, which is within the noise. Each validation (V4) also waited in the queue again, and its quick reply counted as capacity.
With validations passing the queue they got 0.43 and 0.33, against 0.43 with four callers.

Not built: a lease without an end, since one shard whose store hangs would stop the large commits of all others. For that reason a timeout does not lengthen the lease either.
Long timeouts for every large commit would delay the settlement of orphans on fast disks too.

**Why it is safe.** Only admission and timeouts change. A version stores its maxCommitTs, whatever the commit window, and the ceiling covers a guard of any length before the reply (O2). Older processes ignore `bulk_latency_ms`, and keep their timeouts.

**Cost.** On a slow node each large commit needs the round trip of a reservation, and a client's first one uploads its values twice. Its orphan is aborted after 1 s plus three times the latency.
Its guards raise the ceiling by up to 8 s, like those of a slow store, and a takeover then advances the clocks that far.
A bundled store with a latency of over 0.5 s but a high bandwidth gets fewer large Prepares at once than before; see [outside stores](bug-slow-store-server-stops-large-commits-of-others.md). A call whose timeout is below twice the latency can still time out.

**Tests.** `bulklatency_test.go` of the agent host, `TestAttemptWithASlowNodeGetsLongerTimeouts`, `TestGuardOfAnAttemptWithASlowNodeLastsLonger` and `TestCommitStopsWaitingWhileASlowAttemptStillFits`, with the mutations C14.lease, C14.guard, C14.timeouts and C14.overdueCopy.
