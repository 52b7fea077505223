# One slow server delayed the takeovers on a healthy one

State: fixed.

- **Found** by a model testing outside stores, as a regression of [the fix for slowdowns](bug-store-slowdown-restarts-agents.md). Commits on a second PostgreSQL server took 0.8 s, and a holder lost the first.
- **Cause.** A node kept one time of its last slow renewal for all servers, and waited 6 s longer for every lease.
- **Fix.** It keeps one for each server. This has no cost.
- **Result.** On real processes, the takeover took 7.1 s before, and 0.9 s after.
- **Tests.** `TestSlowRenewalDelaysOnlyTheTakeoversOnItsServer`, and the mutation `lease.slowServer`.
