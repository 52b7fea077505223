# The targets of 0.5.1

Each row has its verdict, and the entry with its runs. A figure belongs to the commit that its entry names, which mostly precedes the final code. Latencies are p50/p99 in ms.

**Nearly all known losses, leaks and crashes are fixed, and 400 nodes no longer collapse. Every target for failed calls at that size is missed.**

## Losses and wrong answers

| Target | Result | Verdict |
|---|---|---|
| Watches and feeds keep the order of reads, in every interface | [History checks](final-check-of-0.5.1.md) found no violation. Feeds keep it only between atomic units. A feed's scan from the present [omits a commit that overtakes its start](bug-commit-overtakes-present-start.md). | Met, except for that case |
| Tools report success only for a complete result of the right time and cluster | All reproductions pass, but one: 0.4.0 [serves copies of a rolling upgrade](bug-rollback-serves-partial-transactions.md). An offline export [cannot recognize old images](bug-offline-export-accepts-old-copy.md). | **Missed** for those two |
| No clock deletes data early | Retentions run on the service time. After an accepted loss, [a majority of slow clocks without a saved time](bug-slow-majority-misses-lost-ids.md) lets an ID commit again. | Met, with that limit |
| No session, watch, cursor or backup continues in another history | [The remaining cases](../docs/known-issues.md#limits-of-the-fault-model) need a return of all disks to copies, or an accepted loss. | **Missed** for those |
| A wrong or damaged directory never votes; a revocation holds everywhere; stale errors restart a closure; no counter wraps | Their reproductions pass. Two setups [had to be adapted](final-check-of-0.5.1.md#reproductions). | Met |
| Three passes in a row of all reproductions of a kind | [The final check](final-check-of-0.5.1.md#reproductions) has the runs. One open bug fails, and three set-ups no longer apply. | **Missed** |

## Memory and calls that end

| Target | Result | Verdict |
|---|---|---|
| Resident memory stays within the documented size under each known load | [Half a million fields per commit](bug-wide-commits-exceed-memory.md) take a node of 512 MiB to 526. | **Missed** by that load |
| The same under all loads together, at ten times their callers | | **Not measured** |
| 4 to 1,024 callers of large commits keep 80% of the best rate | 81%; 57% in one run on three shared cores ([runs](bug-large-commits-livelock.md)) | Met on idle cores |
| Reads and closures end within a stated number of rounds | [The bound](bounded-reads.md) is asserted in the simulation. [Overlapping slow closures](bug-overlapping-slow-closures-time-out.md) still time out. | Met for rounds; **missed** for time |
| A full etcd recovers by itself, and one drained member stops nothing | Their reproductions pass. | Met |

## Overload

| Target | Result | Verdict |
|---|---|---|
| `overload-becomes-lasting-outage` passes five times in a row | [It did](bug-overload-becomes-lasting-outage.md). | Met |
| `many-clients-collapse` does too | [It fails](bug-thousand-clients-collapse.md). | **Missed** |
| At 2 and 5 times the capacity: 85% in every 3 s, refusals within 100 ms, an admitted p99 of 5 times normal | The first refusals come after 1.3 s, and the p99 of those seconds is 1 to 3 s ([runs](admission-by-age.md)). | **Missed** |
| Six nodes at 40,000/s: commits in 16/36, at no less per core | [The latency is above that, at less per core](costs-of-0.5.1.md). | **Missed** |
| A slower disk or link: at most 0.1% refused | [Links between nodes](bug-gradual-slowdown-refuses-calls.md) pass. [A client's link](bug-client-link-slowdown-refuses-calls.md), [jitter](bug-jitter-refuses-load.md) and [slower syncs](bug-slow-syncs-refuse-load.md) do not. | **Missed** |
| 400 nodes, 300,000/s for 5 minutes: 0.01% failed | 3.1%, on machines where the null system lost 1.4% ([table](time-at-full-size-after-flow-control.md)) | **Missed** |
| The same: a p99 of 1.5 times the null system's, and twice its CPU time | The null system had no p99 at that rate, and its CPU time was not recorded. | **Not measured** |
| The same with only commits, a lost zone or a cut-off shard: 0.1% | 17%. At half of the rate, 5.6% and 0.13%. | **Missed** |
| Normal again within 5 s after 600,000/s | Normal after 9 s; no earlier sample | **Not measured** |
| An upgrade by zones at a third of the capacity: 0.1% | No upgrade ran at that size. | **Not measured** |

## Isolation and size

| Target | Result | Verdict |
|---|---|---|
| A shard is cut off for 10 minutes: twice the normal p99 for the others, and flat memory | [The median stays at 5 ms](bug-cut-shard-stalls-list-writes.md) in a shorter cut. [New feed partitions wait](bug-new-partition-needs-all-shards.md), and [metadata can grow](bug-many-attempts-stop-collection.md). | **Missed** for those; 10 minutes not measured |
| A list with 5,000 writes/s never pauses for over 200 ms | 154 to 199 ms at 2,000/s on real nodes; up to 294 in the model with loss ([runs](bug-read-modify-write-stalls-hot-key.md)) | **Missed** |
| A removal reaches 1,500 watchers of that list within 2 s | | **Not measured** |
| 2,000 shards, 60 ms, 1% loss and load: restore points under 30 s old | [At most 26 s, and 42 s for the first](bug-continuous-backup-falls-behind.md), on real nodes without loss or load | **Not measured** with those |
| The same: a consumer follows the busiest shard, and every command ends | [A lag of about 1 s](bug-feed-consumer-falls-behind-busy-shard.md) without loss. [The commands end](every-command-on-2000-shards.md), but [`feed read` times out at 5% loss](bug-feed-pages-are-slow-under-loss.md). | Met at 1% |
| A slow consumer, watcher or link delays no other caller | [Watchers](bug-slow-watch-client-blocks-coordinator.md) pass. [Slow uploads](bug-slow-uploads-refuse-other-calls.md) and [large commits](bug-large-commits-delay-small-ones.md) do not. | **Missed** |
| 100,000 idle watches outlast a restart without refusals of other calls | All resumed after 83 s, and 0 of 499 calls failed ([one run](bug-typescript-watches-restart-together.md)). | Met |

## Clients, tools and tests

| Target | Result | Verdict |
|---|---|---|
| S3, proxies, credentials, concurrent commands and the example | Their reproductions pass, but [a coordinator that is cut off with two replicas refuses a new token](bug-cut-pair-refuses-service-token.md). Nothing ran against AWS itself. | Met, except for that case |
| Each recipe and runbook procedure has a test; the manual's contradictions end | [The tests](tests-of-the-manual.md); [the verdicts](contradictions-of-the-manual.md). Some ended by a narrower statement and an open bug. | Met in part |
| The flaky test of a saturated node passes 500 runs in a row | [It did](bug-throttle-refuses-nearly-all.md), before the new throttle. | Met then |
| Each loosened test has its former form | [`TestRollingUpgrade` has not](bug-loosened-tests.md). | **Missed** |
| CI takes 25 minutes | 23 in [the final check](final-check-of-0.5.1.md) | Met |
