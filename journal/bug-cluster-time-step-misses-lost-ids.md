# After a step back of the cluster time, a lost ID commits again

State: fixed.

Release 0.5.0 expires no ID after a loss.

Found by a model [reviewing the extrapolated time](review-of-clock-and-token-fixes.md), on real processes. etcd returned to a copy that was over 65 s old, and `accept-loss --store` exited with 0.
One acknowledged ID then settled as aborted, and another committed again. No host had rebooted. Each case failed in 2 of 2 runs:

- Two of five clocks were 1 minute behind, which the cluster tolerated. The other three nodes failed 3 s apart. With correct clocks, or if the three failed together, both IDs expired.
- Two of three nodes restarted with clocks that were 1 minute behind.

**Cause.** The extrapolated time followed every cluster time at once. In the first case the samples of the failed nodes expired in turn, so the slow clocks were the median for 3 s. In the second, the nodes overwrote their saved times.
An agent with a cluster time also ignored its extrapolated time, and the node of a one-node cluster never loaded it.

**Fix.** The extrapolated time follows a step back only when the earlier cluster time has lasted for the length of the step, or for 10 minutes. An interval without a cluster time restarts that delay.
Each agent's bound of the used IDs covers the extrapolated time, up to the limit for future IDs. A node loads the saved time if it is later than its own.

**Safety.** After the delay, the cluster time has passed the time of the step, so it covers the earlier IDs itself. Until then the extrapolated time covers them.
The change only raises lossHorizon, and a shard stores that only once its time has reached it.

**Limits.** With a cluster time, a step beyond the limit for future IDs is covered only up to that limit. Without the 10 minutes, a clock that was once a year ahead would block the command until a reboot.
IDs that were ahead of a slow cluster time when they committed are [not covered](bug-slow-majority-misses-lost-ids.md).

**Cost.** During the delay, `accept-loss` waits for the length of the step, also if the earlier clocks were the wrong ones: 61 s in both cases. If the step exceeds 10 minutes and the cluster time is lost during the delay, the command refuses until enough nodes run, or the hosts reboot.

**Tests.** `TestReproduction/upgrades/slow-minority-outlasts-other-nodes` and `slow-majority-without-reboot` failed before the fix, and pass. The detectors of `S14.stepBack` and `S14.stepBackBound` fail without their clauses.
`TestSingleNodeLoadsAnExtrapolatedTimeAheadOfItsClock` covers the saved time.
