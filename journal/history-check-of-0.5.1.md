# History check of 0.5.1 after its last fixes

By a model that wrote none of the code, at commit 988d37e3 and again at a5282550, the last one. **No run lost an acknowledged commit or gave a wrong answer.**

Unchanged nodes, coordinators and clients ran as separate processes on four cores of a busy machine. Each run lasted 30 to 110 s. Nodes were killed (one or all), terminated, paused,
cut off and restarted. Some runs also killed or paused coordinators and consumers, or lost, repeated and delayed messages. The checkers are those of earlier testers, except the one for tokens.

## Runs

The store is the bundled one unless a row names another. Every row had 0 violations.

| Load | Checked | 988d37e3 | a5282550 |
|---|---|---|---|
| Random reads, conditions, closures, repeated IDs, shared sessions and large items, through Go, gRPC, JSON and TypeScript | Replay on a model, with session order and real-time order | 4 runs: 85,299 calls, 24,285 commits | 4 runs: 29,577 calls, 7,616 commits |
| Conditional commits and closures of 0.3 to 1.2 MB, beside small ones | Atomicity, no lost update, true outcomes | 1,088 commits, 1,376 answers | 2,669 commits, 3,259 answers |
| A removal with a short timeout, then a post on another client, with the removal's token if its outcome is unknown | No Go read, watch or feed has such a post without its removal; none goes backward or misses a commit | 2 runs: 1,144 unknown removals, 53 `ErrPredecessorAborted`, 31,216 states | 2 runs: 1,022 unknown removals, 59 `ErrPredecessorAborted`, 22,446 states |
| TypeScript watches | Session order, the latest state, a result or a warning within 10 s | 8,725 commits, 20,669 results; longest silence 9.0 s | 12,259 commits, 31,819 results; 8.7 s |
| Feeds: following, resumed, polled, partitioned, from a snapshot and from the present. Go consumers had round trips of 80 or 160 ms; those of HTTP, TypeScript and the command line were near. | Each commit once; real-time order at the end of each unit | 2 runs: 69,000 commits, 1,448 units | 3 runs, one without faults: 66,000 commits, 700 units |
| The same on etcd, with round trips of 60 ms | The same | 3 runs, one without faults: 13,378 commits, 286 units | Not run |
| A continuous backup in two processes, beside backups and exports that are killed and resumed | Each point is a prefix of the commits in real-time order, with 30 ms of tolerance for its time | 18,093 commits; 42 snapshots, 27 of them points | 13,379 commits; 51 snapshots, 36 of them points |
| The same on PostgreSQL | The same | 18,262 commits; 53 snapshots, 30 of them points | 3,702 commits; 28 snapshots, 21 of them points |

A client built with coverage counters confirmed at 988d37e3 that a consumer with round trips of 70 ms delegates its barriers and gets their results (rule F14).

## The checkers detect wrong answers

- The model's checker reported all 20 kinds of planted anomaly on each commit. The planting step crashed once on a read without observations; that history passed, and the step worked once it skipped such reads.
- The feeds' checker reported a commit that was moved to the next unit, omitted or repeated, in all 7 runs in which they were planted.
- The tokens' checker reported all 458 planted losses of a removal. With the tokens left out, a real run of 70 s had posts without their removals in reads, watches and the feed, as it may. One of 25 s had none.

## Observed, and within the documents

- **A scan from the present can start seconds early.** Around failovers, distant consumers got commits that were acknowledged up to 6.6 s before the call. Without faults it was up to 78 ms, at a round trip of 160 ms.
  That is the margin of rule F12, but "from just before it" in the table of `docs/change-feeds.md` understates it.
- **Units can be far apart on a slow store.** On etcd with a shared disk, a following consumer waited 29 s and 68 s for the end of a unit, while agents were restarted and commits took up to 10 s. Without faults it waited at most 2.5 s.
  That fits [the known limit](bug-slow-shard-prevents-feed-units.md), but the cause was not isolated. No commit was missing afterwards.
- On the bundled store, a distant consumer that follows waited at most 6.5 s for a unit, and one that keeps restarting its scan 16 s. One snapshot got `ErrFeedDelayed` for continuous writes while faults were being injected, and continued.

## Not covered

Power loss and disk faults, `accept-loss`, a restore into a cluster (points were read with `export --from-backup`), mixed releases, a crash of PostgreSQL or etcd themselves, wrong clocks, and runs of more than two minutes.
So no run targeted the one change of the product between the two commits, which concerns sessions after a change of history.

## After the changes to overload and speed

At commit d66a0f48, by a model testing code that it had not written. **No run lost an acknowledged commit or gave a wrong answer.** One fix of progress is incomplete; see below.

Unchanged programs ran as separate processes on the bundled store, up to five clusters at once on 12 cores. Each run had 35 to 70 s of load. The first four rows use the replay on a model, with closures and conditions on hot keys.
Their nodes were killed, paused and cut off, and messages were lost, repeated and delayed. Every row had 0 violations.

| Run | Calls | Commits | Calls refused for overload |
|---|---|---|---|
| Mixed load through Go, gRPC and JSON | 68,989 | 21,390 | 760 |
| 1,600 sessions, with `MaxInFlight` 64 in most clients | 410,620 | 80,210 | 103,072 |
| 9,000 sessions, with default limits | 1,859,279 | 41,456 | 1,403,812 |
| Two of four nodes and one of two coordinators on 0.5.0, before `upgrade finalize` | 53,599 | 16,930 | 441 |
| 200 shards on five nodes, with relays and required orders; 3 runs, which together had kills, pauses, partitions and bursts | 172,947 answers, checked as prefixes of chains or as registers | Not counted | Not counted |

The two overloads had 1,285 and 4,540 refusals of calls that waited long for other transactions (`RefuseConflicting`). The model's checker reported all 17 kinds of anomaly that could be planted in the first run.

### Regression scripts

- **A slow node fills a client's window:** passed, in one run. Reads of other nodes took at most 9 ms, and none was refused.
- **[Latency makes a client refuse large commits](bug-distant-large-commits-refused.md): still fails in 3 of 12 runs.** The round trips take 300 ms, and the load is 10 commits of 256 KiB per second.
  In those runs one or two commits timed out. Then 3 to 4 per second succeeded, and the others were refused after 7.5 s. In the one such run that was long enough, that ended after about 30 s.
  8c5bf000 had no such period in 5 runs, although one refused 29 commits in its first 10 s. One run at 100 ms refused none.
  The probable cause, which was not isolated: a timeout discards the measured latency, and for `largeSampleBackoff` (30 s) only a commit that starts with at most 1 MiB in progress measures it again.

### Review

| Change | Verdict |
|---|---|
| 9b30172d, the report of a later lock wait | It only wakes a task. Its test detects the mutation `Q2.laterPredecessor`. |
| `RefuseConflicting` | A commit is refused only if `mayCommit` is false and its ID is generated, and is retracted as by `Cancel`. For a read it equals `Cancel`, without the mark of a conflict. That branch still has no test. |
| 3cff8f07, ad5022e7 and a78c6358 | They change only which calls are admitted, and when. The last has the gap above. |
| The second read's request ID in `early_check_test.go` | The test still detects the mutation `O6.localPending`. |
| The bound on messages per call in `overloadmodel`, from 1.2 to 1.3 | **Weaker, and 80c3a59c gives no reason.** Seeds 1 to 3 had 1.14, 1.07 and 1.10, in one run each. |
| The removed tests of delayed retries and of the exemption of latency-bound callers | Both mechanisms [were deleted](admission-by-age.md). `TestAllOperationsOfACallShareOneRank` requires that there is no exemption. |
| `placementtest/copy_test.go` | The assertions are unchanged, but two tests now give the copy its own runtime directory. The former setup is [an open bug](bug-copy-with-shared-credentials-stops-original.md) with its own test. |

**Not examined.** With 9,000 sessions, one client process had no successful probe of one shard for about 50 s. The overload lasted all that time, and no control was run.

**Not covered.** TypeScript, watches, feeds, backups, outside stores, disk faults and longer runs.

## After the late fixes

At commit 77b43323, by a model testing code that it had not written. **No run lost an acknowledged commit or gave a wrong answer.**

An earlier tester's four scenarios ran once each, with seed 11869 and no exemption for open bugs. Unchanged programs ran as separate processes on the bundled store, on four cores of a busy machine.
Each scenario had 20 to 42 s of load and 0 violations. The last column counts the snapshots of Go, TypeScript and JSON watches.

| Scenario | Faults | Calls | Commits | Feed units | Snapshots |
|---|---|---|---|---|---|
| Overload of 6 nodes in 3 zones | A zone down or cut off, message faults, a paused client, a kill of shard 0's leader | 17,694 | 1,575 | 132 | 1,135 |
| 204 shards with hot lists | Shard 0 slow, cut off and handed over | 22,572 | 2,700 | 100 | 706 |
| All kinds of request and client | Kills of one or all nodes, pauses, cuts, resets and reloads; killed and paused coordinators; a killed client | 39,065 | 8,728 | 363 | 10,261 |
| Staged races of real-time order | Takeovers of shard 0, slow peers | 1,674 | 759 | None | None |

The counters showed that the throttle, relays, tickets and required orders were active. The checker reported all 27 kinds of planted anomaly. Recovery took at most 8.3 s after a fault.
Only the two overloaded scenarios had failed calls between their faults, and nearly all of those were refusals for overload.

**Not explained.** In the first scenario, one read with a timeout of 400 ms failed only after 2.2 s. That scenario pauses a client, but the call was not matched to the pause.

**Not covered.** Other seeds, longer runs, a paused zone (the seed chose none), latency, backups, `accept-loss`, outside stores, disk faults, power loss, wrong wall clocks and mixed releases.
Nor does it cover later commits, of which fa108bd2 changes `wait.ForDuration` for durations of 0 or less.
