# Final check of 0.5.1

The product's code last changed at ec9d1f52. Later commits change only tests and documents. Everything ran on one 32-core VM, mostly beside other load.

| Check | Commit | Result |
|---|---|---|
| [The history check](final-history-check-of-0.5.1.md), with new seeds | 0a03d02e | No violation in 19 configurations, with 584,280 calls and 144,298 commits. Its control, with disks that ignore flushes, had 1,041. |
| [The data and programs of all releases, and upgrades under load](release-check-of-0.5.1.md) | 0a03d02e | All 28 cases passed. |
| `jubilee simulate --seed 23000001 --seeds 1000000` | ec9d1f52 | No violation |
| The store's simulations and random faults, from seed 7000001 | 3a693a25 | 2,051 simulations and 100 random runs passed. |
| The README's two commands in a fresh clone, on two cores without root | 0a03d02e | Both passed, the tests in 5 minutes. At 3a693a25, [two tests failed](bug-quick-tests-need-cores-and-root.md). |
| `.ci/run` | 3a693a25 | Passed in 23 minutes. An earlier run had found [a refusal of `accept-loss`](bug-accept-loss-refuses-starting-node.md), and a TypeScript test that never ended. |
| [The main job against 398f0573 and c968f6f](costs-of-0.5.1.md#the-final-code) | ec9d1f52, 3a693a25 | 9% less per core than 0.5.0 at 40,000/s |

Before that million, 1,500,000 other new seeds had six violations: four [of the oracle's own making](bug-oracle-overstates-failed-version.md), and two [reads with one round too many](bug-restarted-read-exceeds-bound.md).

## Reproductions

The testers' 245 scripts of the bugs of 0.5.0 and earlier ran once: 221 at 2d91e389 on a host with a load average near 80, and the 24 that need the machine at ec9d1f52. **237 passed.**

| Script | Result |
|---|---|
| `rollback-serves-partial-transactions`, `many-clients-collapse` | They show their open bugs: [the first](bug-rollback-serves-partial-transactions.md), [the second](bug-thousand-clients-collapse.md). |
| `feed-card-precedes-removal` | It got 2 of 200 cards before their removal, and none in three later runs on a less busy host. It acts on single transactions within one atomic unit, whose order [is no guarantee](bug-feed-card-precedes-removal.md). A consumer that ignores `IsPartial` can see the same. |
| `revoked-credential-serves-in-partition`, `postgres-reload-skips-standby`, `feed-response-exceeds-reply-limit` | Their set-up fails on the fixed behaviour: [a revocation that reports its failure](bug-revoked-credential-serves-in-partition.md), [a longer pause](bug-postgres-reload-skips-standby.md), and [a refused call](bug-feed-splits-transaction-within-limit.md). Those entries describe adapted scripts, which did not run again. |
| `board-saved-form-reported-unsaved`, `board-unknown-removal-forgotten` | Their set-up fails, as it does on 0.5.0. |

The scripts of the bugs of 0.5.0 then ran again at 0a03d02e, several at a time:

| Kind | Scripts | Runs | Did not pass |
|---|---|---|---|
| Losses, wrong answers and leaks | 37 | 3 | `rollback-serves-partial-transactions`, and the first two failed set-ups, in each run |
| Crashes, livelocks and calls that never end | 23 | 1, and 20 of them again | The third failed set-up |
| Isolation and size | 13 | 3 | None |
| Clients, tools and the example | 31 | 1 | None |

## Not covered

Nothing of the final code ran on more than one machine, or against AWS. No checked run lasted over three minutes.
The last testers still found bugs, [wrong answers after an accepted loss](review-of-store-losses-and-s3.md) among them, so the search has not converged there.
