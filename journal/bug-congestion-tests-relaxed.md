# Two congestion tests had been relaxed

State: open after an attempt.

Found by a model reading the project's history. Two tests in `internal/client/writerhost` accepted 2% and 10% of failed calls.

`TestSlowDisksCauseNoRefusalOfALightLoad` requires every call again.

`TestBriefSaturationOfANodeDelaysItsCalls` does too, as a failure that is allowed: in rare runs, a call of its 5,000 times out.
