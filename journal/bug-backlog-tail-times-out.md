# The last calls of a backlog can time out on slow disks

State: fixed.

- **Found by** a model running the test of [the earlier fix](bug-parked-backlog-times-out-on-idle-cluster.md), which failed in about 1 of 150 runs.
- **Symptom.** 400 commits with a timeout of 10 s wait 4 s for their shards, which return with syncs of 200 ms. Rarely, 1 or 2 time out on an otherwise idle cluster.

**Likely cause.** The Writer resumes each parked request after a random delay of up to half of its remaining time (`resumeRequest`), counted from the first result of its shard.
That leaves no fixed reserve for the commit's syncs. In 30 traced runs, the last commit asked for admission after 7.6 to 8.6 s, and got it within 0.1 s, so the window for resumed calls is not the delay.
It then needed about 0.7 s. In 628 runs, the last commit ended after 7.1 to 9.7 s, of 10 s. No failing run was traced.

| Runs in virtual time, on a busy host | Before the earlier fix | After it |
|---|---|---|
| Syncs of 120 ms: any commit failed | 227 of 1,138 | 0 of 2,282 |
| Syncs of 200 ms: any commit failed | 763 of 1,136 | 0 of 2,271, but 1 or 2 commits in two other runs |
| Syncs of 200 ms: more than 20 failed | 671 of 1,136 | 0 of 2,271 |

**Attempt.** A limit of a third of the remaining time, instead of half, moved the end of the last commit by only about 0.4 s. It also sends the backlog's status queries up to 1.5 times as fast, outside the window.
Those are [suspected of refusing healthy calls](bug-replay-refuses-healthy-calls.md), and the host was too busy to measure that, so the change was not kept.

| End of the last commit: median, maximum | Half, 170 runs | A third, 185 runs |
|---|---|---|
| Syncs of 120 ms | 8.6, 9.4 s | 8.2, 8.8 s |
| Syncs of 200 ms | 8.9, 9.5 s | 8.5, 9.1 s |

**Fix.** The nodes [no longer report a step in their latency as a queue](overload-latency.md), so the backlog does not yield to it. A resumed commit also omits its status query.

**Test.** `TestWholeBacklogResumesOnIdleNodesWithSlowSyncs` now requires all commits at both durations, and passed 800 of 800 runs. We did not determine which change matters.
