# Healthy calls were refused when a shard returned

State: fixed.

Found by a model testing a cluster under load.

## Symptom

With 32 clients at 80% load, 0.3 to 3% of the healthy commits failed after a cut of 10 s.

## Cause

The waiting calls resumed after a delay that depended only on the backlog of their own Writer, whatever the load of the nodes.

## Fix

A parked call resumes through the host, which holds it while one of its windows is full or one of its nodes reports more than 20 ms of queueing.
That lasts at most three times as long as the call was parked, and at most half of its remaining time. That is also the cost, in a saturated cluster.

Sending resumed calls through the queues of new calls was wrong: they were shed after a mere slowdown, in 6 of 40 runs of `TestSlowDisksCauseNoRefusalOfALightLoad`.

## Test

`TestParkedOperationsResumeThroughAdmission`, `TestResumedCallYieldsOnlyWhileItsNodeIsBusy`.
