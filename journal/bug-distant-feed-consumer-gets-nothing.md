# A distant consumer got nothing from a healthy cluster

State: fixed.

Found by a model testing [the atomic units](bug-feed-card-precedes-removal.md), which had caused it. At a round trip of 200 ms, a consumer got `ErrFeedDelayed` for a healthy shard.
At 600 ms, `feed read` failed, and no snapshot started, although each try paused commits for up to 1 s.

**Cause.** A barrier is open for two round trips of whoever runs it. That was the consumer, so its distance set the pause, and 12 to 24 times that the interval. Above 1 s, no pause could succeed.

**Options.** Longer pauses would let one remote process stall the feed's writes for seconds. Ending a scan or a snapshot without a consistent point would return the card without the removal.
Delegating every barrier would put three messages per shard of each consumer on an agent, and gain nothing in the cluster's own network.

**Fix (F14).** If no reply since the last barrier took less than 50 ms, a random agent of the partition runs the same code for the three rounds. The request's fields are additive.
A run needs its own barrier ID: with the consumer's, a new owner would repeat the run, find the barrier closed and intact, and report a higher point.

**Cost.** The delegate sends up to three requests to each shard of the partition per barrier. That was not measured on a large cluster.

**Tests.** `TestDistantConsumerEndsUnitsWithShortPauses`, `TestConsumerRunsTheBarrierIfItsDelegateCannot`, `TestDelegationRepeatedByANewOwnerIsANewBarrier`, and half of the seeds of the profile `feeds`.
On real processes at 600 ms, `feed read` now takes 3.9 s, and 9.3 s for a snapshot; release 0.5.0 took 3 and 7 s.
With seven consumers at 80 ms and six random faults in 30 s, one run each, the one that followed ended 43 units at most 2.6 s apart, and 3 units up to 27 s apart before these fixes.
An independent checker found no violation in that run, nor lost or repeated transactions while nodes changed between this release and 0.5.0.
