# One long call keeps watches and feed scans on a replaced cluster

State: fixed. 0.5.0 has it.

Found by a model following the runbook. While one call waited 70 s for the dead cluster, a feed consumer of the same client switched only after 69 s.

**Cause.** Watches and scans moved when their previous configuration was closed, which waits for all its calls.

**Fix.** A switch to another cluster ID cancels their operations at once. The consumer now switches after 1 s. Other changes of the configuration keep the previous behavior, since their cluster still serves. It costs nothing.

**Test.** `TestWatchReportsAnotherClusterAndLeavesItsTimestampBehind` switches during a call.
