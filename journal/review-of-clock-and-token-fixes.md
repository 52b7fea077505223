# Review of the clock and token fixes

By a model that wrote none of them, at commit 427e9cde, on a busy host. It found three wrong answers on real processes, one lost draft and a test that could hang. All are fixed, and [a second model](#second-review) has reviewed those fixes.
Each script ran once, unless a count is given.

| Change | Verdict | Evidence |
|---|---|---|
| 2c463263 and d19e25b7, [the extrapolated time](bug-slow-clock-misses-lost-ids.md) | Incomplete. The argument assumes that the cluster time [never steps back](bug-cluster-time-step-misses-lost-ids.md). The refusal and the stored retention are safe. | Its mutations are detected. The edited tests keep their assertions. |
| [A majority of slow clocks](bug-slow-majority-misses-lost-ids.md) | The argument holds for hosts that have rebooted and have no record of the lost commits' time. Without a reboot, the case was fixable. | The hosts of its reproduction ran during the lost commits, so a time that they saved regularly would end that run. |
| d692f610, [a restore after writes](bug-empty-cluster-before-restore.md) | Safe. The edited test is stricter. | Both mutations are detected. In 11 rounds, a removal preceded a kill of all nodes or `accept-loss`, or raced the restore. Each acknowledged one made the restore and `--resume` exit with 2, and the cluster stayed open. |
| fe5c2bca, [retired keys](bug-typescript-exports-retired-element.md) | It caused [a regression](bug-rotation-admits-lost-session.md): the argument covers a forger, but not a rotation that must end sessions. | The retired token alone and a modified one are refused. |
| ca0efbe7, [a TypeScript session after a restore](bug-typescript-session-outlasts-restore.md) | Incomplete: [8 later replies](bug-typescript-replies-displace-token.md) displaced the token. | Its test fails without either clause. |
| ca0efbe7, [streams across a credential change](bug-typescript-watch-ends-at-credential-change.md) | Safe: a denied stream is repeated once per change. Its test was wrong. | The scan lacked `follow`. On a busy host it completed in 6 of 6 runs, and the test's loop then never yielded to its timeout. The corrected test fails without the fix. |
| 6a7c9c09, [the recipe for live updates](bug-watch-recipe-ends-at-restore.md) | Safe. A new session reads every acknowledged commit. | Its test fails without the new session. The repetition after a timeout has no test. |

## Three leads

- **`/readyz` at the connection limit.** With 256 open files and 128 clients, a coordinator resets both health pages on its API port, and answers 200 on its metrics listener. It refuses new clients then, so a balancer is right to avoid it. The manual now names the exception.
- **The board example's draft.** [Confirmed and fixed](bug-board-reload-replaces-draft.md).
- **An older placement table.** A node missed a revocation, and was then the only one for 20 s. In 3 of 3 runs no read with the revoked token succeeded. After the outage the nodes denied it for about 1 s, until the coordinator refused it again. Watches and feeds were not run.

## Other observations

- Without a cluster time, the error of an expired ID names the cluster time 1970-01-01. That is unchanged.
- "the tokens of unknown commits are interchangeable with those of Go" failed once, because a log record preceded the command's JSON error. It did not recur in 18 runs. The test now skips such records.

## Second review

Of those fixes, at commit 9162d291, by a model that wrote none of them. No other model has reviewed its own two fixes.

| Change | Verdict | Evidence |
|---|---|---|
| [The step back](bug-cluster-time-step-misses-lost-ids.md) | Safe, also if the step grows during the delay. | Tests fail without the delay, its restart, its limit and the bound. Both reproductions pass. With correct clocks, `accept-loss` reported no wait. |
| [Retired elements](bug-rotation-admits-lost-session.md) | Safe. The edited tests are as strict. | Tests fail without each clause. Sessions with overlapping calls or exports had no error in a rotation, also on 0.5.0. |
| [The oldest reply](bug-typescript-replies-displace-token.md) | It caused [a regression](bug-typescript-watch-keeps-retired-token.md) for sessions with a watch, now fixed. | Tests fail without each clause. The new TypeScript tests passed in 20 of 20 runs. |
| [The board's draft](bug-board-reload-replaces-draft.md) | Safe. | Its test passed in 20 of 20 runs. |
| [A majority of slow clocks](bug-slow-majority-misses-lost-ids.md) | Its reproduction was [fixable](bug-slow-majority-after-reboot.md). A narrower case is open. | Without the saved times, an ID still commits again. |
