# Two congestion tests had been relaxed

State: fixed.

Found by a model reading the project's history. `TestBriefSaturationOfANodeDelaysItsCalls` and `TestSlowDisksCauseNoRefusalOfALightLoad` in
`internal/client/writerhost` accepted 2% and 10% of failed calls. Both now require every call.

The second then passed 60 of 60 runs, but later showed [another bug](bug-very-slow-disks-fail-some-calls.md). The first failed once in about 150, by one timeout. A trace of its slowest reads showed why. A shard of the saturated node was marked down. When it answered
again, each parked request first waited for up to the node's retransmission timeout, which the saturation had raised to 4 s, regardless of the deadline.

That wait is now at most 1 s, and half of the remaining time. Before, 28 of 80 runs had a call above 3.3 s; afterwards none of 60.

**Cost:** a node that is still that slow can get one more copy of a request.

Test: `TestRequestToANodeThatWasSlowResumesWithinMaxTimeout` in `internal/protocol/writer`.
