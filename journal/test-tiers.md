# Quick and integration tests, and parallel CI

`go test ./...` took 18 minutes on two cores, and `.ci/run` 27 on 32. A model made the changes and measurements below, on a shared host with 32 cores.

## Where the time went

Commit 8b23ec4e, with `GOMAXPROCS=2`, at a load average of about 25. CPU time includes child processes.

| Package | Wall, s | CPU, s | With `-race` and `GOMAXPROCS=4`: wall, s | CPU, s |
|---|---|---|---|---|
| `storage` | 281 | 202 | 593 | 1,195 |
| `placementtest` | 279 | 516 | 161 | 817 |
| `audit` | 241 | 194 | 234 | 275 |
| `server/node` | 134 | 51 | 69 | 131 |
| `cmd/jubilee` | 120 | 95 | 101 | 144 |
| `simulation` | 68 | 88 | 213 | 743 |
| `writerhost` | 43 | 57 | 338 | 458 |

## The mechanism

| Option | Decision |
|---|---|
| A build tag on files | Rejected. Slow and quick tests share files and helpers, so about 80 files would be split, and the default build would not compile the slow tests. |
| `testing.Short` | Rejected. The plain command would remain the slow one. |
| `testtier.SkipUnlessIntegration(t)`, whose constant the tag `integration` sets | Chosen. It is one line per test, and everything always compiles. |

`-run` also enables the slow tests. Otherwise each documented `-run` command, and each mutation whose detector is slow, would print `ok` without running its test.

About 180 tests of about 2 s or more have the call, as do `startCluster` of `placementtest` and the seeds of `TestRandomFaults` after the first. Some slow tests stay in the quick tier:
the demo, two tests that kill real processes, 900 simulation seeds, 12 seeds of the store's simulation, the known failures, and a restore and an export.
The checker's tests all stay, because that package may import nothing of the project.
With a warm build cache on two cores, the quick tier took 189 s (289 CPU-seconds), as user 1000 of a user namespace, with priority over the host's other processes.
Earlier selections, at normal priority, took 239 s, and 387 s at a load average of up to 170. In that run `lease`, which writes real state files, took 132 s, so eight more of its tests moved.
CI does not enforce the duration of the quick tier, since that check would fail on a busy host.

## CI

Lint and compilation end first, because they take every core while cluster tests have real timeouts. The other steps form one queue, longest first, with one slot per six cores.
They share one executable through `TEST_JUBILEE_BINARY`; the README's command still builds its own. A failed step stops no other, and no step is retried.

The first version took 772 s with a warm build cache, at a load average of up to 80. `storage` with the race detector took 712 s of that, so it now runs as two steps.
They give one pattern to `-run` and to `-skip`, so that no test can fall between them. That version took 720 s on 30 cores, with a warm cache, at a load average of up to 170.
Neither an empty cache nor a small machine was measured.

## Tests that changed

- **`TestBurstIsNotRefused`** has virtual time. `synctest` alone would have made it vacuous: the 5,000 commits took 0 s, so none waited. Its store now has a latency of 0, 20 or 300 ms.
  To check its strictness, the clause `isSingleShard` of [the fix that it once led to](bug-burst-retries-without-progress.md) was removed. The test still passed at all eight latencies tried, because
  only new calls are refused, and in virtual time all arrive at once. With 100 late calls, 50 ms apart, it fails without the clause at 300 ms, and passes with it. Its assertions and timeout are unchanged.
  It no longer produces a backlog of agent tasks, which needs CPU time; `TestPrepareBehindOtherTasksKeepsItsAttempt` covers that.
  Its one refusal in real time was not reproduced. By the code, Q6 permits it once a Prepare has waited 0.6 s and its Begin has not yet been handled.
- **Five tests of `storage`** have virtual time, with unchanged bodies: `TestKnownFailure24MinorityWriteIsNeitherAcknowledgedNorShown`, `TestHeartbeatResponsesOfALaggingFollowerCauseFewAppends`,
  `TestPeerLossElectsWhileHeartbeatsArrive`, `TestLeadersLeaveAHotNodeAndReturnWhenItIsIdle` and `TestRebuildRateIsLimitedOnBothSides`. Each passed 15 of 15 runs, with and without the detector.
  A slow host no longer relaxes the bounds of the second and the last. Known failures 25 and 26 hung in virtual time and keep real time: `pauseNode` blocks goroutines on a mutex, which stops the virtual clock.
- **`TestExhaustedBudgetRefusesNewWorkOnly`** failed once in CI, and then in 1 of 20,000 runs. The test was wrong: the budget is released when the agent's task ends, and the test could block that same task
  just after its replies. It now first requires that the budget returns to zero.
- **Tests that call `StartStandby`** are skipped on PostgreSQL before 17.5, unless `REQUIRE_STORE_SERVERS` is set. With release 15 in `PATH`, eight of them failed, because the adapter now refuses its synchronous standbys.
  `.ci/stores` runs them on release 18, with and without the race detector.

The store's random fault tests keep real time. Virtual time advances only when every goroutine is blocked, so a crash after a sleep would mostly find the nodes idle, and the tests would cover fewer interleavings.
