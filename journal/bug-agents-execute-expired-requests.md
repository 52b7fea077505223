# Agents execute requests whose caller has gone

State: fixed.

Found by a model reviewing the flow control of 0.5.0, by reading. Under overload, nodes stored versions and granted locks for calls that had timed out, and a Commit waited behind all new Reads of a saturated agent.

**Cause.** Only Reads carried `timeout_ms`, their copies repeated the first value, and the agent only echoed it. The agent had one queue of runnable tasks.

**Fix.** Each copy of a Read, Prepare or Begin carries the remaining time. The host subtracts the waits in its inbox, in the queue of a handover and in that of large Prepares. The agent checks before each step.
An expired request ends like one that reaches `RequestTimeout`, which could always happen between any two steps, so no safety argument changes. The field exists since 0.5.0: its nodes echo it, and its clients' values are too high, never too low.
In a backlog, first rounds wait in a second queue. The network may reorder the same messages, and without a backlog the order is unchanged.

| Option | Decision |
|---|---|
| Drop silently | No. The failure is a sample of the latency, and silence would move the client's route to a follower. |
| The client subtracts its expected transit time | No. A stale estimate would fail calls that can finish. So the time in a socket counts only through the shard's queueing. |
| A lower bound on new requests per cycle | Not built. A hot shard needs over 500 per cycle, and a shard of nine nodes on one CPU needs 10. That is flow control. |

**Gain.** Small by itself. With nine nodes on one CPU and 300 clients at 5,000 calls/s, hosts dropped 22 and agents ended 15 of about 14,000 requests per second: most of the backlog is in the sockets.
The second queue starts at 512 runnable tasks, which only a hot shard reaches. In its test a Commit behind 400 Reads needs at most 6 cycles instead of 26 or more. It was not measured on real processes.

**Tests.** `TestExpiredRequestDoesNotExecute`, `TestExpiredWaiterDoesNotGetTheLock`, `TestCommitDoesNotExpire`, `TestAdmittedWorkPassesABacklog`, `TestRequestExpiresInEachQueue`,
`TestRequestBelowTheQueueingIsRefused`, `TestEachCopyCarriesTheRemainingTime` and `TestNoRetryIsSentAfterTheDeadline`.
