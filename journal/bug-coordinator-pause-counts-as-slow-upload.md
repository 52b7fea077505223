# A pause of a coordinator counted as a slow upload

State: fixed.

Found by a model tracing two tests of the coordinator that failed on a host with stolen CPU time.

**Symptom.** A commit of 2 MiB on loopback failed with `unavailable: request sent no data for 2s, or under 262144 bytes per second`.
With the test process suspended for 3 s after each 0.1 s, `TestOverloadIsRetryableAndExecutesNothing` failed that way in 6 of 22 runs.

**Cause.** The rule for stalled transfers counts checks, so a pause of the process counts as one. The rule for the least rate compared the bytes with the
clock time since the upload began, so it charged the coordinator's own pauses and work to the sender.

**Fix.** The rate refers to the time spent in reads of the body, and each read counts at most one check interval more than its checks.

**Test.** `TestPauseOfTheCoordinatorIsNoSlowUpload` suspends the process within a read. The suspended test above passed 64 of 64 runs.
