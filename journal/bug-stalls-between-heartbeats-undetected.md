# An idle node misses stalls that begin just after its heartbeats

State: open.

Found by a model restoring the first form of `TestLeadersLeaveANodeWithLossyLinksOnlyIfOthersAreBetter`, which then failed 19 of 100 runs with no leader moved.

**Symptom.** All links of an idle node stall for 200 ms in every 1.5 s, each time less than 50 ms after a heartbeat. The node keeps its leaders. No call is delayed, since there is none.

**Cause.** Idle nodes exchange frames every 150 ms, so such a stall delays one by under 100 ms, which is [the threshold](link-quality.md). A retransmission by TCP begins at a frame, and so always exceeds it.

**Not tried.** More frames would cost [idle CPU time](storage-pacing.md), and a lower threshold would count the scheduling delays of a busy host as stalls.

**Test.** `TestLeadersLeaveAnIdleNodeWhoseStallsBeginAfterAHeartbeat` is expected to fail. The test above has the other two phases.
