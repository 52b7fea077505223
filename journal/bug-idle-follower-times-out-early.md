# Large appends on a slow link still caused rare elections

State: fixed.

Found by CI: `TestQueuedEntriesOfSeveralShardsCauseNoElection/102400_bytes` lost a leadership in 6 of 360 runs. A model then recorded every frame of failing runs. It cost availability only.

On the test's link of 4 MiB/s, a heartbeat can wait 250 ms behind one append, and the next leaves 150 ms later. That leaves 50 to 100 ms of the election timeout, and four faults each took more.

| Cause | In the trace | Fix |
|---|---|---|
| An idle node takes three ticks at once. All three counted as silence after a message that arrived just before them. | A follower campaigned 384 ms after a heartbeat, instead of 450 to 500. That applied to every idle node. | A message is dated with the elapsed ticks of the pending group, and Raft omits those. |
| A node with few, but large, writes counted as idle. The change to groups delays one heartbeat by up to 175 ms. | Heartbeats left 194 ms apart. | A node with a busy send window is not idle. |
| The peer acknowledges a heartbeat only with its next frame. That late acknowledgment started the next measurement of the link. | 820 KB in 195 ms counted as 89 ms, so the window held 400 ms of appends. | Small frames without appends are not measured. |
| The follower of a shard without appends defers its heartbeat response to its next heartbeat tick. | Two responses were 511 ms apart, and the leader stepped down. | It answers at once for three ticks after a large frame. |

**What failed.** I took the first two for the whole cause. With them alone, 5 of about 400 runs failed. A tracer that decoded each frame at once hid those failures in 1,000 runs.

**Safety.** To Raft, an omitted tick is a slow clock, and the other changes only move messages in time.

**Cost.** An idle follower notices a silent leader up to 100 ms later, which is the configured timeout. No format changes.

**Tests.** `TestIdleFollowerWaitsForTheWholeElectionTimeout`, `TestNodeIsIdleOnlyWithoutLoadAndWithLiveLeaders`, `TestLateAcknowledgmentOfAHeartbeatDoesNotInflateTheWindow` and
`TestHeartbeatResponseIsNotDeferredAfterALargeFrame` each fail without their fix. The flaky test is unchanged, and passed 970 of 970 runs with the tracer that had shown the failures.
