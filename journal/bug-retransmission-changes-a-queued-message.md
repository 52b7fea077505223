# A retransmission changed a large message that was being encoded

State: fixed. No release had it.

Found by CI, as a data race in `TestAuditPassesUnderToleratedFaults`.

**Cause.** Each copy of a request stored the session's history limit in the one message of that request. A connection encodes a large message later, on another goroutine. A limit that changed between its sizing and its encoding could have spoiled the frame.

**Fix.** A sent message stays unchanged. A copy with another limit gets its own header.

**Test.** `TestLaterHistoryLimitChangesNoSentMessage`.

The same run failed two new tests:

- A test of detours crashed in Go's runtime, at a timer without delay in simulated time. Its least round trip is now 1 ns.
- `TestSlowLinkCompletesCallsAtItsRateAndAFastOneGetsTheWholeBudget` failed 28 of 300 runs with the race detector, once with 52 timely calls of the required 54. Its events coincided, and ran in a random order.
  A transfer now takes 1 µs longer, and it passed 200 of 200. **That fixes one order, and not the budget,** which reaches only 87% of the link's rate in another.
