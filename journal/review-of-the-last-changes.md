# Review of the last changes of 0.5.1

A model that wrote none of these changes read them, removed their clauses one at a time, and ran real processes on three cores of a busy host. The builds of 5345b258 (after) and 427e9cde (before) alternated. It found no new bug.
No edited test has lost a check.

| Change | Verdict |
|---|---|
| [Each of three nodes detects a general overload](bug-general-overload-undetected.md) | Holds. It only decides which calls are refused before they start. |
| [Sessions in a history that 0.4.0 has started](bug-old-history-hides-lost-session.md) | Holds. Both reproductions passed once, and the tests detected all 11 selected mutations of halts. |
| [An addition raises `revocation_version`](bug-reconnected-node-denies-new-credential.md) | Holds. The field never exceeds the version of its table, so fetching that table ends the drops. |
| [A restore waits for a request's transfer](bug-restore-repeats-large-batches.md) | Holds. Only the time of the copies changes. |
| [The synchronized restart of a read](bug-restarted-read-exceeds-bound.md) | Holds by reading; it came after the runs below. The restart discards all states, so the round fetches every key as under R8. It takes no new locks, which affects only progress. Its test detects `V5.restart`. |

## The throttle

Three nodes had 15 shards and 32 clients. The checker of `bench` found no violation.

| Fault and load | Runs of each | Before | After |
|---|---|---|---|
| One node runs a tenth of the time, pauses, is cut off, or takes 250 ms for a sync; or all nodes pause. 700 transactions/s | 1 per fault | No failure | No failure |
| Two nodes take 250 ms for a sync. 500 transactions/s | 2 | 11 and 16 failures | 9 and 6 failures |
| 300 read-modify-writes/s of one key, which is near its capacity | 9 | The key's lock refused calls in 5 runs | In 4 runs |
| A second load overloads all nodes, whose metrics are read twice a second | 5 | One node never shed, in every run | All three shed, in every run |
| That load ends, and one node then runs half of the time. 300 transactions/s | 5 | The last refusal came in second 11 or 12, about when the second load ended | The same |

## Credentials and restores

A service read, wrote and watched while others were added: on three and six nodes, with a node paused or cut off, with shard 0 cut off, and with 5% of the messages lost. None of 6,273 calls failed, and no watch was interrupted, in one run of each size.
During additions on six nodes, the slowest call took 0.14 s, against 0.06 s before.

A restore of 60 items of 1 MB took 1.9 s with a killed node, 2.8 s with a paused one, and 4.7 s if 5% of the messages were lost. Before, it took 2.0, 2.5 and 5.4 s, in one run each. All exports had the original values.

## Clauses

Of 10 clauses removed from the throttle, the credentials and the restore, two failed none of the related tests, and one blocked its test.

- Only a small cluster adds recipients: `TestNodeOfALargeClusterSendsAtMostForwarderCountReports` now tests that.
- A leader that has a report gets no further one: `TestEachOfThreeNodesForwardsItsReportToBothOthers` now fails instead of blocking.
- The wait for a transfer ends at the deadline: no test. It affects only the time of an error.

## From the code, not reproduced

- `ExpectedAgentCount` is one above the mean, so the further recipients also apply to four nodes, or a few more with few shards.
- If 0.4.0 starts a history after an acceptance, its ID rises by a small count. A lost position of the previous history can then have a term above that ID, and need not count as lost. That takes an accepted loss, a return to 0.4.0, and another loss.
- A restore counts an attempt without a connection as a timeout, so its next wait for a large batch can be the longest one.

## Three later changes

Another model that wrote none of them reviewed these on real processes, in one run of each case. It changed no product code, and recorded [one open bug](bug-watch-outlasts-key-rotation.md).

**[The saved bound of the time](bug-slow-majority-after-reboot.md) holds.**

- For 24 s, one agent's saves failed with `ENOSPC`, and another's blocked. None of 214 commits failed. The blocked agent did not exit within 5 s of `SIGTERM`, and logged no warning.
- Agents served with truncated, zeroed and overflowing files, and 0.5.0 started on the directories of both stores. The built-in store writes the file outside its data directory: an offline export succeeded, and only an old copy was reported as one.
- With a saved bound that was a year ahead, commits succeeded, and `accept-loss` announced the stated wait of 10 minutes. The run ended before that.
- Of 10 mutations, four failed no test: both parts of the bound's margin, a save at every update, and a save without a time. `TestSavedBoundStaysAheadOfTheTimeWithOneSavePerInterval` now detects them.

**[The renewal of a watching session's tokens](bug-typescript-watch-keeps-retired-token.md) holds.**

- All of 200 watching sessions committed after a rotation with a pause, with one renewal in progress at a time. After a rotation without one, all 200 were still refused 22 s later.
- A refused session costs more than that entry said: 9 reads per 10 s, up to 8 of them at once.
- No rejection was unhandled. The process exited within 0.6 s of `close`, also during a renewal at a paused coordinator, and after 150 clients had ended around their first snapshots.
- Its test fails without the read or the queue, but not without the cancellation of the timer or the `catch`. Only those runs cover the last two.

**[The test of the backlog](bug-backlog-test-parks-few-calls.md) was wrong, and its replacement is stricter.**

- The old setup kept 17 to 117 of its 400 commits, and the new assertion excludes that. In 400 runs of it, one commit resumed early, which affects only the load. The new test passed 100 of 100 runs.
- The client had refused the others before second 8 of their 10. That is the [documented result of a stall](../docs/library.md#overload), but the window of 0.5.0 refuses none in that model.
  On real processes, a new coordinator completed all 400 commits across a pause of all nodes for 8 s, in 5 of 5 runs, as 0.5.0 did. So it has no row. The Go library and an outage that only drops messages were not run.
- `TestWholeBacklogResumesOnIdleNodes` and its variant with slow syncs also pass with the window of 0.5.0, in 30 runs each.
