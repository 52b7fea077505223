# Slow uploads on many connections hold a coordinator's budget

State: not reached.

Found by a model reviewing the fix of [stalled-medium-uploads-hold-budget](bug-stalled-medium-uploads-hold-budget.md).

**Symptom.** Callers with the API token fill a coordinator's budget with slow uploads on many connections, none of which pauses for 2 s. Other calls of their size or more are refused. Each upload can last 60 s.

**Cause.** The bound on incomplete uploads applies to one connection. All callers share the API token, and may share a proxy's address, so the coordinator has no identity to bound.
In the test a small call is still served. Uploads that stall are reset after 2 s on any number of connections: `TestStalledUploadsOfManyConnectionsReleaseTheBudget`.

**Test.** `TestSlowUploadsOfManyConnectionsLeaveCapacityForOthers` is expected to fail.
