# Sixth audit: partitions, flow control and the catch-up by changed keys

This continues [audit-after-e4c8eb3.md](audit-after-e4c8eb3.md). It is a review and an audit of 76ff07d to b363945, by a model that wrote none of those changes.
Its only parts in the product are the fixes below that say so, and nobody else has reviewed those.

## Findings

No run showed a wrong answer, a lost write or a panic, and the reading found no further defect.

| Finding | Cause | Status |
|---|---|---|
| **The transport could read a caller's buffers after `Commit` had returned.** Found by reading. | `Commit` shared the caller's values because `Send` used to encode at once. Since 0a7ff4b, a large Prepare is encoded later. That was a data race, and could send a node whatever the caller put there next. We found no way for those bytes to commit. | Fixed by its author in 19fc02a: `TestRequestThatMayBeEncodedLaterSharesNoValue` |
| **A shard waited for `accept-loss` with three intact disks**, in seeds 290 and 1858 of 2,100 of the store's simulation. | Both voters lost power while a learner held an entry that the leader had sent but not synced. The rule is older than these commits, and the journal knew the case, but the manual did not. 76ff07d passed the same seeds, which there produce other schedules. | Fixed by the reviewer in 2ce9942 ([R18a](storage-lost-replicas.md#rules)): `TestPowerLossJustBeforeAPromotionNeedsNoOperator` fails without it. 3,000 seeds then passed. |
| The store's simulation no longer replayed about one seed in ten. | Since 5974448 the first merge waits for the recovery. A merge flushes, and the seed does not decide when one is due. | Fixed by the reviewer in be6b3cc; 80 seeds replay. |
| No random test started a transfer of changed keys beside the log. | They never reach its thresholds. | b363945 adds `TestRandomFaultsWithChangedKeys`. It failed in 3 of 8 seeds when the sender omitted 39 entries too many. |
| 135fb59 dropped eight cases of `TestHTTP1RequestBoundaries`. | They tested the parser loop that `net/http` replaced. | Seven are restored. The eighth concerned trailers in HTTP/1.0. |

Two guesses about the replay were wrong: a missing `synctest.Wait` after the partitions, and the random merge threshold alone. Bisection found the commit.

The other changed and deleted tests are as strict as before, or have a successor for the new mechanism. The limits in `admission_test.go` became literals with the same values.
Its model now reports half of the waits of a request, so those limits test the client against that assumption.

## What was read

| Change | Why it holds |
|---|---|
| Partitions (f877d1d) | A partition changes only its replicas, atomic counters and the locked part of a session. Everything else goes to the control task, which excludes all partitions. A queued message is checked again against the sender's incarnation. A replica whose next configuration is committed takes no `Ready` until the control task has adopted it. |
| Read rounds (e299103) | A round starts only after an entry of the leader's term is applied, and results are delivered only after their apply. So the applied state has every acknowledged write, and the commit index is not needed. A response counts only for its term and round, in both majorities. A restart of a peer erases its responses. A follower that has adopted a later term has sent no vote before its log shows that term. |
| Changed keys (5974448) | The receiver flushes before it installs, deletions are never omitted, and a receiver that overtakes the transfer discards it. A restart of either side ends the transfer. |
| Verification during the replay (26d22e6) | The log deletes and starts no segment before the verification has ended. |
| Hash tables, rings and delay queues (4dcaea8, 4e6bf6b) | Removal is by identity, so a second one has no effect. No output depends on the order of a table. The embedded first version of an attempt is used once. |
| Large messages (0a7ff4b, b67adce) | The writer and the agents change no message after `Send`. The protocol already tolerates reordering, and a deferred CAS keeps its own ownership check. |
| Standby relay, windows and the budget | They only delay, drop or refuse. Each path that adds a cost removes it, and every wait has a timeout. |

## Promises and their checks

The [list of the fifth audit](audit-after-e4c8eb3.md#promises-and-their-checks) still applies. The manual has since added these:

| Promise | Check |
|---|---|
| A call that flow control refuses has executed nothing | `refused-and-committed`, for 1,320 refused commits on b363945 |
| A commit whose caller disconnects is canceled, with an unknown outcome | `aborted-and-committed` and `undecided-again`, for the abandoned commits |
| A follower that is far behind receives the changed keys | The history of `boards`, whose nodes installed 9 and 14 such snapshots |
| A standby replaces a failed relay | The clusters with low thresholds, below. No counter confirmed that a replacement took place. |
| `counterEquals`; a truncated gzip file imports nothing | Not checked |

What the fifth audit did not check remains unchecked, except relays.

## On separate machines

The method is [that of the fifth audit](audit-after-e4c8eb3.md#on-separate-machines): seven four-core VMs held four clusters, so each node had two partitions, and two five-core VMs ran the loads.
`boards` had `--keys 120000 --rate 5000` and caches of 64 MiB, and the loads lasted 245 to 250 s. One fault is new: a VM is without power for 40 s, so that it returns far behind.

Two clusters of each run had these tuning values: those of the audit and `boards` in the first, and those of the audit and `contention` in the second.

```yaml
tuning: {relay_min_nodes: 1, relay_start_rate: 1, relay_cell_size: 3, slack_percent: 1, max_task_duration: 60us, catch_up_limit_rate: 1}
```

| Commit | Audit: calls, exports, restored backups | `boards`: checked, failed | `contractor`: checked, failed | Correct runs of `contention` | Violations |
|---|---|---|---|---|---|
| 156ec96 | 213,276, 17, 3 | 1,197,683, 4.5% | 10,512, 0.6% | 55 of 55 | 0 |
| b363945 | 204,530, 17, 3 | 1,201,728, 4.0% | 10,563, 0.9% | 52 of 52 | 0 |

Every cluster ended balanced on seven nodes, and the logs of the remaining VMs have no error. Nearly all failures of `boards` had two causes. It served nothing for about 8 s when all VMs lost power.
The two added nodes shared a VM and some shards, which stopped when that VM lost power. One of them then needed 5 s to open its data, beside seven other starting nodes.

The fix of the second finding, 2ce9942, came later and ran on one machine only. So did 8d5778f, by which a large window follows the delay of its replies; it was read too.

840c6cc and aceea5d, which change the estimate of queueing, came after all runs and were only read. They affect no answer. One untested concern remains: `delay.Base` now rises only after eight
consecutive replies with fewer than eight requests in progress. A client whose calls all have eight or more requests may therefore keep its least window after a lasting rise of its round trip by more than 150 ms.

## On one machine

| Commit | Run | Result |
|---|---|---|
| 824f2e6 | `go test -race` of the store, the event loop, the node, the agent host, the network and the client | No race |
| 156ec96 | `TestRandomFaults*` and `TestRandomMoves` with `-seeds 60` | Passed |
| 156ec96, built with `-race` | `bench --workload boards --storage-nodes 3 --shards 24 --keys 6000 --rate 250 --duration 130s --faults all --seed 701`, with five partitions per node, the tuning above and cells of 2 | 32,479 transactions; no race and no violation |
| 2ce9942 | `audit --seed 702 --overlap --snapshots --storage-nodes 6 --shards 12 --clients 12 --bulk-percent 1 --fault-time 5s --duration 3m` | 83,637 calls; passed |
| 2ce9942 | `audit --seed 703 --faults long-outage,long-pause,kill-all --shards 6 --clients 12 --bulk-percent 2 --duration 150s` | 77,309 calls; passed |
| 2ce9942 | `jubilee simulate --seeds 1000000`, on 20 cores | **Stopped after 594,799 seeds** and 10 minutes, to free the machine for measurements. No violation. |
