# A step back of the cluster time hides earlier restore points

State: fixed.

Found by a model testing the operator's tools of 0.5.1. Two nodes of three started with wall clocks that were a day behind, and were corrected after four points. `--as-of` with the printed time of an earlier, intact point then reported a gap, in 3 of 3 runs.
With clocks 25 s behind, it exited with 0 and the state from after that time, in one run. 0.5.0 does so for a day too.

**Cause.** `selectPoint` takes the last point whose time is not after `--as-of`, but the times of points need not ascend.

| Option | Assessment |
|---|---|
| Publish at least the previous point's time | The point still has commits from after its time, and one clock that was ahead labels all later ones. |
| Publish nothing while the time is lower | One clock that was a year ahead ends the backup. |
| Skip each point below an earlier one | That hides all correct points after a clock that was ahead. |
| **Refuse only an ambiguous time** | Chosen. It also repairs the reading of existing backups. |

**Fix.** Rule B7. An exact time selects its point. Otherwise each sequence of ascending times offers its last point before that time, unless the time is in its gap. Two offers are an error that names both, since the times cannot show which clock was wrong.
A single offer is refused too if at least as many earlier points contradict its time as later ones share its step. That covers a wrong time within an outage.

**Cost.** Near a step, `--as-of` needs a second command with an exact time.

**Limits.** Times are those of the cluster's clock. A clock that stays wrong labels its points wrongly, and nothing in the backup shows that.

**Tests.** `TestStepOfTheClusterTimeSelectsNoWrongPoint`, with the mutations `B7.exactTime`, `B7.earlierSequence`, `B7.ambiguousTime` and `B7.minorityTime`. `TestReproduction/upgrades/clock-step-back-hides-restore-points` repeats the case on real processes.
