# Healthy calls were refused when a shard returned

State: open after an attempt.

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

**Reopened.** At 2e935a1, on an idle host at 80% of the measured capacity, 39 of 5,651 healthy commits were refused within 6 s of the shard's return. The control had none.
A run beside other load had 17 of 3,321. The reproduction had passed once at 50b60f0. The cause is unknown, and no test shows this remainder.
