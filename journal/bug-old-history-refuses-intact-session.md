# An intact session was refused in a history that 0.4.0 had started after an acceptance

State: fixed.

Found by a model that reviewed the [comparison without a halt](bug-recreated-store-reuses-history.md), which had introduced it. No release had it.
A cluster that was not finalized accepted a loss, returned to 0.4.0, outlasted another loss by a restart, and was upgraded again. After six more restarts, a new session failed with "runs on old copies of its disks", in 2 of 2 runs. Without the second loss, it committed.

**Cause.** If a history ID has an acceptance number, it exceeds the Unix time, so 0.4.0 adds a small count to it. The answer to a leader query took that count for a part of the term, and stated the process of a later term.

**Fix.** That of [the same mistake](bug-old-history-hides-lost-session.md) with milliseconds.

**Tests.** `TestPositionsAreComparedInAHistoryOfRelease040`. `TestReproduction/upgrades/old-history-refuses-intact-session` passed 2 of 2 runs with the fix.
