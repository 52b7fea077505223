# Slow uploads on many connections hold a coordinator's budget

State: fixed.

Found by a model reviewing the fix of [stalled-medium-uploads-hold-budget](bug-stalled-medium-uploads-hold-budget.md).

**Symptom.** Callers with the API token fill a coordinator's budget with slow uploads on many connections, none of which pauses for 2 s. Other calls of their size or more are refused. Each upload can last 60 s.

**Cause.** The bound on incomplete uploads applies to one connection. All callers share the API token, and may share a proxy's address, so the coordinator has no identity to bound.
In the test a small call is still served. Uploads that stall are reset after 2 s on any number of connections: `TestStalledUploadsOfManyConnectionsReleaseTheBudget`.

**Fix.** While the budget is low, an upload of 64 KiB or more is reset once it is 2 s behind 256 KiB per second. Holding the budget then takes real bandwidth, from any number of connections.
The cost is that a slower caller is reset too while the coordinator is short of memory. Preempting the oldest upload for each new call was rejected: in an overload, none would finish.

**Test.** `TestSlowUploadsOfManyConnectionsLeaveCapacityForOthers` now waits for that reset, as the test of stalled uploads does. Other calls are still refused during those seconds.
