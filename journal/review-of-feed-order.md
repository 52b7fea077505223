# Review of the feeds' atomic units (F9, F11 to F13)

By a model that wrote none of it, at commit 2188dfbd. **F11 and F13 are safe as far as reading and runs show. F11's progress has three defects, and F12 promises more than it does.**

## The rules against the code

| Clause | Verdict |
|---|---|
| F11: a later Prepare reply is above S | Holds. The third round observes S before it closes, the reply and the vote follow `waitForFeedBarriers` in the same step, and the ceiling and the ownership check cover a later owner. |
| F11: on an intact barrier, each earlier reply executed before it opened | Holds. A repeated Prepare executes again, and so counts. An evicted or forgotten barrier is broken, as is one that another owner closes, or whose `openedTs` differs. |
| F11: the first two rounds cover each earlier commit | Holds. A decided entry has moved the clock, an undecided one names its status shard, and no commitTs exceeds that shard's ceiling (O2). Opening waits for the entries and segments of earlier owners. An unanswered second round breaks the barrier. |
| F11: no batch passes a point that is still being established | Holds, by `maxMergedTs`. The last merged transaction is withheld, so the host never omits the end of a unit as an empty batch. |
| F11: no pause or timeout matters for safety | Holds. |
| F11: pauses are bounded | Holds: 1 s per Prepare, and a tenth of the time. But a paused transaction is undecided on all its keys, so "Other keys never wait" is false (`feed-pause-delays-other-keys`). |
| F11: the pauses of all consumers coincide | **Not the first pause of a scan.** Repeated scans spend the budget, and stop followers for up to 20 s (`repeated-scans-starve-feed-followers`). |
| F11: the interval between pauses | **One slow barrier sets it to up to 17 s** (`feed-stalls-after-short-pause`). Less than a batch is withheld meanwhile, and `ErrFeedDelayed` names a healthy shard (also `distant-feed-consumer-gets-nothing`). |
| F11: an agent of 0.5.0 counts as intact | As written. Units then lack P7 without any sign, which the manual of upgrades does not say. |
| F9: the pin counts only after an intact barrier | Holds. A clock above the pin breaks it. The retries have no case for a futile pause, so a consumer that is too distant pauses commits for as long as it tries, within the budget. |
| F9: three pins, eviction, prefix, trimming | As written. With agents of 0.5.0 taking over, even a single consumer's repeated snapshots were refused for a while, probably because that release cannot evict a complete one. |
| F12: nothing that begins after its status shard's reply is omitted | Holds. |
| F12: the estimate of the clocks at the call | **Skips commits that begin after the call**: within 100 ms, which only the journal says, and up to 500 ms if a snapshot moves the clocks (`present-start-skips-commit-after-call`). |
| F12: earlier commits arrive only if a shard answers late (manual) | By reading, also with prompt replies and skewed clocks, since only leading transactions are omitted. Not reproduced. |
| F13: no valid cursor expires | Holds. The witness comes from a page that followed its ceiling, ceilings rise, and 0.5.0 drops the whole list. |
| F13: a cursor of an abandoned history expires | Holds within the journal's limits. A running reader does not check its witness, so this relies on the manual's step to restart coordinators and applications. |

## Runs on real processes

An independent checker required, at the end of every unit, each commit that was acknowledged, or received by any consumer, before any commit in the state was submitted. It also checked for lost, repeated and uncommitted transactions, and the end of each scan.
It reports violations for snapshots of 0.5.0, so it can detect the original bug.

- 20 runs had about 330,000 commits and 168 faults: kills, restarts of one or all nodes, pauses, cuts, killed coordinators, paused consumers, and changes of a node's release. Two had 1 to 2% packet loss. They used 6 to 512 shards, and the built-in store or etcd.
  The consumers were in Go, TypeScript, HTTP and `feed read`, with all three starts, partitions, and restarts within a unit. **No violation.** Clocks differed only by takeovers and snapshots.
- Two of those runs mixed nodes and consumers of 0.5.0 and of this code. No transaction was lost or repeated, and no cursor expired. Real-time order was not required there.
- With 512 shards and 3,000 commits/s on four cores, units ended every 1.1 s at the median, and within 3.2 s. With 2% packet loss, within 4.7 s.
- In two runs, a commit with a batch's token always got a higher version than the batch.
- After a rollback to a copy, 72 checks of 18 cursors were right, including snapshots, partitions, subdivided partitions and later restarts.
- A backlog of 240 MB was one unit, and so was its snapshot. `feed read` peaked at 253 and 152 MiB of resident memory with a stalled reader.

## The released tests that were edited

| Test | Verdict |
|---|---|
| `TestSnapshotAndTransactionsLeaveNoGap` | As strict for the new lease: it requires both the validity and the expiry. |
| `TestAbandonedSnapshotsLeaveAPinForBackupsAndExpire` | Only the error's text has changed. |
| `FuzzParseCursor` | Slightly narrower: no arbitrary key outside a snapshot. A new test has the one such cursor that 0.5.0 writes. |
| `TestFeedIsFollowedAcrossALeaderChange` | It no longer compares the cursors' text, which may differ. It continues from both and checks `is_partial`, so it is as strict otherwise. |
| `TestAcceptedLossExpiresEarlierCursorsOnly` | Stricter: also a cursor without a witness. |
| Simulation, the end of a scan | Stricter: it now also applies after a cursor. Deliveries count as acknowledgments. |
| Simulation, the start at the present | **Weaker in one direction.** It required the start to cover every earlier acknowledgment. Now only the first delivered transaction is checked, and only for the half of the consumers with prompt probes. The check against skipping is new, but counts from the status shard's reply, so it cannot see the defect of F12. |
| Simulation, watches and counter bounds | Stricter. |
| Audit, feeds | Stricter. Its consumers no longer follow during the idle trials, but read those commits afterwards. |
| Audit, a commit after an unknown outcome | The same check. Half of the cases now use the token instead of the session. |

The tests of feeds, snapshots, cursors and barriers pass in the root package, `internal/protocol/feed`, the simulation, the audit and `cmd/jubilee`. The mutations were not run.
