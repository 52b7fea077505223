# Weaknesses of the flow control, from a review

State: fixed.

Found by a model reviewing the flow control of 0.5.0. These are from reading. None was shown on real processes.

| Effect | Suspected cause |
|---|---|
| Closures starve during shedding: three operations at a share of a quarter succeed once in 64. | Each operation draws again (`writerhost/throttle.go`). |
| Calls can stay exempt from shedding after an overload has begun. | `isLatencyBound` changes only every 48 call latencies. |
| Connections grow to clients times nodes. | Nothing closes an idle one, or bounds concurrent dials. |

The review's other items have their own entries: [the throttle](bug-throttle-refuses-nearly-all.md), [the tickets](bug-queueing-disables-tickets.md), [expired requests](bug-agents-execute-expired-requests.md), [copies](bug-copy-on-new-path-executes-twice.md), [tuning](bug-zero-tuning-value-selects-default.md), [a gradual slowdown](bug-gradual-slowdown-refuses-calls.md) and [a failed sync record](bug-store-continues-after-record-failure.md).

**Fix.** A call [has one rank](admission-by-age.md), and latency-bound callers are no longer exempt: the throttle only delays them, since their backlog is bounded. Clients of large clusters close idle connections, and concurrent handshakes are bounded.

**Tests.** `TestAllOperationsOfACallShareOneRank`, `TestAdmittedCallPassesTheQueueOfAFullWindow` and `TestFixedNumberOfCallersIsOnlyDelayed`.
