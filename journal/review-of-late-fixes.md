# Review of the late fixes

By a model that wrote none of them, at commit 77b43323, in about ten minutes. **None of them causes a wrong answer, as far as this review shows.** One refuses a correct clock; see below.
Each test and script ran once, unless a count is given. The [history check](history-check-of-0.5.1.md#after-the-late-fixes) passed at the same commit.

| Change | Verdict | Evidence |
|---|---|---|
| 15a2e6aa, [`accept-loss` refuses a slow clock](bug-slow-clock-misses-lost-ids.md) | Safe. The refusal follows only reads of the times, and precedes every request that stores a horizon or opens a shard. An accepted clock gives the same horizon as before. | The mutations `S14.slowClock` and `S14.restoredHorizon` are detected. The script passes with each remedy; with the corrected clock, the command waits about 2 minutes for the slow agent. The script with an old copy still commits an ID twice, as documented. |
| 272aa246, [short leases only for a first run](bug-short-lease-starves-distant-closure.md) | Safe. It only lengthens timeouts, at most to their usual values. | `Q7.hotKeyRetry` and `Q4.hotKeyLaterRun` are detected. The measurements were not repeated. |
| ed0d479c, TypeScript watches avoid a silent coordinator | Safe. It changes only the choice of a URL. All URLs are candidates if all are silent, and one without a watch is tried again. | Its test passes. Without the filter, it fails with 200 of 200 watches delayed. No run had 4,000 watches. |
| 59baca69, [a continuous backup waits for credentials](bug-backup-ignores-new-addresses.md) | Safe. It publishes no point meanwhile, and opening the backup again checks the cluster ID. The metrics listener is down during the wait; the alert's rule covers a missing metric. | Its test passes, and fails without the wait. No test sends a signal during the wait. |

## A raised ID retention makes `accept-loss` refuse a correct clock

This has [since been fixed](bug-raised-retention-refuses-correct-clock.md). `getMinTimeMs` adds the present `id_retention` to an idHorizon that may have been stored under a shorter one. The bound is then in the future, until the increase has elapsed.

The script `slow-clock-misses-lost-ids` was run with correct clocks, and with `id_retention` raised from 10m to 13m at the restart of the surviving agent.
In 2 of 2 runs, the command exited with 1, and said that the clock was over 2.5 minutes behind. With an unchanged retention it succeeded.

It affects only availability, and only without a cluster time. The rest follows from the code, and was not run.
Before 15a2e6aa, an increase of up to 10 minutes made the command wait, and a greater one was refused too. A cluster time or the earlier `id_retention` avoids the refusal. A fix could store the retention beside idHorizon.

## Edited tests

| Test | Verdict |
|---|---|
| The script `slow-clock-misses-lost-ids` | Its final assertion is unchanged. It tolerates only exit code 1 with the refusal's text, never in the control, and requires the remedy to succeed. Between the two it checks that an ID does not settle as aborted, but repeats no commit. |
| `TestPostCompletesARemovalThatOnlyTheBrowserHasRecorded` and `TestPostCommitsAfterARemovalThatCommittedWithAnUnknownOutcome`, edited in ddd003ca | As strict. They expect three cookies instead of two, and require that one is `savedFormCookie`. So a remaining cookie of the removal still fails them. Both pass. |
| `TestShardThatWasLostWhileNoAgentRanCanBeAccepted` | As strict as before 846148d7, which made it require two different texts of one error. Since 552c988f, it requires "reports no loss", and fails on any other error or on success. It passes as an expected failure. |

## Leads

- A later run of a closure that first reads another contended key takes an optional lock (Q5). That key can give the whole reservation a short lease, although the lease still grows with the run's number. This follows from the code, and was not run.
- Without a cluster time, the error for an expired ID says "at cluster time 1970-01-01T00:00:00Z". That was seen once, and concerns only the text.
