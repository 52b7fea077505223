# A time within a gap restored an earlier time's data

State: fixed.

Found by a model testing 0.5.0 against its manual. `--as-of` named a time while the backup was stopped, 35 or 65 s after a member's removal. The export had the member, and exited with 0: 6 of 6 runs.

**Cause.** Only times after the next *mark* were refused, and a stopped leader makes none. Any time after the last point was accepted.

**Fix.** Rule B7 also refuses a time in an interval with a gap, and any time more than a minute after its point, also for a full backup. The error names the nearest points.
A minute is the age at which the alert fires, and exceeds the longest `--point-interval`. Refusing only gaps would have left an outage within the feed's limits, and a dead backup, with data that is hours too old.

**Cost.** A command that passed a late time to get the latest state must omit `--as-of`. `TestBackupNeedsItsOwnFeedOfAllKeys` did so, and now names the latest point itself.

**Tests.** `TestTimeWithoutAStateIsRefused`, `TestTimeAfterAMarkWithoutAPointIsRefused`, and the mutations `B7.oldPoint` and `B7.nextGap`.
