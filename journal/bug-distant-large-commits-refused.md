# Latency alone makes a client refuse large commits

State: open.

Found by a model [testing the admission of calls](review-of-liveness-and-admission.md). With round trips of 300 ms and no limit on the bandwidth, 3.5 of 10 commits of 256 KiB per second succeeded. No release had the bug.

**Cause.** Since [the fix for slow links](bug-slow-link-commits-nothing.md), every commit that took over 1.5 s lowered the budget. These take 2 s at any budget, so it stayed at its minimum of 2 MiB.

**Partial fix.** A commit that starts with at most 1 MiB in progress, or alone, measures the latency. The budget admits what completes in twice that latency, if that exceeds 1.5 s.
The minimum is now 1 MiB, so that a small budget leads to a measurement. On a slow link, twice that is the old minimum.

A commit that times out looks like constant latency, and an old measurement can be too high. So a timeout discards the latency.
For the next 30 s, a lone commit above 1 MiB measures none, since its duration may be transfer time.

**Rejected without a run.** The least duration of all commits does not follow a rise of the latency. A budget that falls by one commit's size at a time would fill a slow link for longer.

| 30 s at round trips of 300 ms, on five shared cores | Runs | Refused | Timed out | p50 in the last 10 s | p99 of the run |
|---|---|---|---|---|---|
| 8c5bf000, with a fixed budget | 2 | 0 | 0 | 1.9 to 2.0 s | 6.0 s |
| The fix | 3 | 0 | 3, 1 and 0 | 1.9 to 2.1 s | 5.2 to 8.6 s |

On a link of 2 MB/s, 2 commits of 1 MiB per second completed 25 s after it slowed, and the excess was refused.

**Cost.** The first commits after a rise of the latency vary widely, so the budget still falls for 10 to 20 s. Commits above 1 MiB that overload a slow link try a second one in progress every 30 s, which can time out.

**What remains.** [A later check](history-check-of-0.5.1.md) still found it in 3 of 12 runs: after one or two commits had timed out, 3 to 4 of 10 per second succeeded, for about 30 s. 8c5bf000 had no such period in five runs.
The likely cause is that a timeout discards the latency, and the next measurement waits for 30 s. The budget is kept, because without it large commits over a slow link never complete.

**Test.** `TestLatencyDoesNotLowerTheLimitButASlowLinkDoes` shows the part that is fixed. None shows the rest.
