# Stalled uploads below 512 KiB made a coordinator refuse every call

State: fixed.

Found by a model testing the coordinator's limits.

## Symptom

An application was paused with 1,000 commits of 480 KiB partly sent. The coordinator then refused 27 of 27 calls of another caller.

## Cause

The rule for stalled transfers and the 60 s deadline applied only to a message with a large share.

## Fix

Both apply to every incomplete request. Each stream counts as a call, so the rule also ends idle streams beyond a quarter of `--max-calls`.
The caller gets `unavailable`. It costs a timer per read of a request body.

## Test

`TestStalledRequestsOfAnySizeReleaseTheBudget`. On real processes, 0 of 27 calls failed.
