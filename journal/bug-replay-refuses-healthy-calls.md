# Healthy calls were refused when a shard returned

State: fixed.

Found by a model testing a cluster under load.

## Symptom

With 32 clients at 80% load, 0.3 to 3% of the healthy commits failed after a cut of 10 s.

## Cause

The waiting calls resumed after a delay that depended only on the backlog of their own Writer, whatever the load of the nodes.

## Fix

A parked call resumes through the host, which holds it while one of its windows is full or one of its nodes reports more than 20 ms of queueing.
That lasts at most three times as long as the call was parked. The cost is that an old call can time out in a saturated cluster although its shard has returned.
A further limit of half of the remaining time let the backlog start at twice its rate of arrival, and 614 of 8,792 healthy commits failed in one of two runs.

Sending resumed calls through the queues of new calls was wrong: they were shed after a mere slowdown, in 6 of 40 runs of `TestSlowDisksCauseNoRefusalOfALightLoad`.

## Test

`TestParkedOperationsResumeThroughAdmission`, `TestResumedCallYieldsOnlyWhileItsNodeIsBusy`. On real processes and a busy machine, no healthy commit failed after the cut
in three of four runs. In the fourth, 36 did, and 380 had failed before the shard returned.

## Reopened

At 2e935a1, on an idle host at 80% of the measured capacity, 39 of 5,651 healthy commits were refused within 6 s of the shard's return. The control had none.
A run beside other load had 17 of 3,321. The reproduction had passed once at 50b60f0.

**Cause.** Every resumed call checked the same report, which did not yet include the calls that had just resumed. So a whole backlog could start on one report.
Only the Writer's random delay spread it, and that follows the Writer's own share of the backlog. A client has one Writer per CPU, up to 32, so the result depended on the
client's CPU count. We did not bisect the changes to flow control.

**Fix.** Resumed calls pass a window of their own. It starts at 2 calls, grows by one for each that ends while its nodes have spare capacity, and shrinks otherwise.
A call leaves it after 0.5 s at the latest, so one that waits for a lock does not stop the others. A call that has yielded until its deadline no longer starts an attempt.
The cost, which was not measured, is about log2(n) call latencies for a backlog of n on idle nodes.

**Test.** `TestBacklogDoesNotResumeBeforeReportsIncludeIt` failed in 28 of 30 runs without the fix, and in none of 120 with it. `TestWholeBacklogResumesOnIdleNodes` checks that none is left behind.
On real processes, with `GOMAXPROCS=32` in the clients, each run had 3,000 to 10,000 healthy commits after the return. These failed:

| Load | Before | After |
|---|---|---|
| 70% | 0, 0, 29 | 0, 0, 0, 0 |
| 80% | 283, 114, 32, 2,059, 0, 2, 0 | 0, 3, 0, 0 |

With the fix none failed during the cut. The host was shared, and the measured capacity varied from 388 to 1,292 commits/s. Only the last three runs of each cell alternated.
Three of the runs before the fix also had refusals during the cut, which the backlog does not explain.

Each parked commit still sends one status query outside the window. In the model of `writerhost`, where that costs as much as a Prepare, one of four runs at 80% load
refused 8 of 5,738 healthy commits with the fix. We suspect those queries.

## Reopened again

At b1dfc132, on a lightly loaded host, 50 of 5,305 healthy commits failed after the return at 80% load, and none during the cut (one run). No further fix was tried.
`TestHealthyCallsSucceedWhenShardsReturnAtHighLoad` is expected to fail. It cuts off a sixth of the shards, and lost 4 to 14% of the healthy calls in six runs. Without the cut it passed six.

## Fixed

The suspected queries were one of [several causes](overload-latency.md#after-an-outage). That test then passed 180 of 180 runs, and is no longer allowed to fail.

**The fix is not complete.** At 93ea65b9, on a loaded host, `TestHealthyCallsSucceedWhenShardsReturnAtHighLoad` failed 2 of 221 runs. The one that was examined refused 2 of 1,245 calls, where it permits 1. I suspected the later change e499920d,
but without that it failed 5 of 178. The test is unchanged, so it can fail in CI.

## The remaining failures

After [the changes for many clients](many-clients-at-full-load.md) the test failed 7 of 296 runs. Traces showed two causes, neither of which is the replay itself:

- When the node returns, the probes of all clients and their redirects load it and its two followers to 110 to 180% for half a second. That queue needs about 2.5 s to drain, and refusals began after 2 s of congestion.
  They now begin after 3 s, which is also what a slow node needs since its handovers are announced.
- That queue marks a healthy shard down for a moment. Its calls were parked before the client saw the end of the long outage, so they joined its backlog, and waited until their deadlines.
  A call whose down shards had all answered within 3 s no longer counts as part of it.

| Variant | Runs that failed |
|---|---|
| A follower's hint to a suspect counts after 3 s of silence (not kept) | 2 of 160 |
| A reply with a short queue restarts the 2 s (not kept) | 6 of 240 |
| 3 s | 3 of 240, all by timeouts |
| **That, and the rule for brief outages** | 0 of 288, with no failed call in any |
