# A step back of the cluster time hides earlier restore points

State: open.

Found by a model testing the operator's tools of 0.5.1. Two nodes of three started with wall clocks that were a day behind, and were corrected after four points. `--as-of` with the printed time of an earlier, intact point then reported a gap, in 3 of 3 runs.
With clocks 25 s behind, it exited with 0 and the state from after that time, in one run. 0.5.0 does so for a day too.

**Suspected cause.** `selectPoint` takes the last point whose time is not after `--as-of`, but the times of points need not ascend.

No fix has been tried yet. Idea: prefer an exact match, and skip a point whose time is below that of an earlier one.

**Tests.** `TestReproduction/upgrades/clock-step-back-hides-restore-points` is expected to fail.
