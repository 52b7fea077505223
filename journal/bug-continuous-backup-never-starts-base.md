# A continuous backup with a short point interval never starts a base

State: fixed.

0.5.0 has the same condition.

Found by a model testing the operator's tools across releases. With 300 shards, messages delayed by up to 60 ms and `--point-interval=1s`, a backup stored 15 marks in 60 s, but no base and no restore point. With 8 s it had both.
When the delay began after the first base, points continued, but no further base started. This explains [an earlier observation](review-of-watch-queues-and-large-backups.md#not-established): on 2,000 shards with 5% loss and a killed node, an interval of 3 s gave 20 marks and no base in 200 s.
The default of 20 s had its first point there after 183 s, on saturated cores.

**Cause.** `addMark` starts a base only if every earlier interval has its logs. The next mark follows after as little as half of the point interval, so a log that keeps up can still be unfinished at every mark.

**Fix.** After a mark that could not start a due base for that reason, the next one waits for the logs, for at most 20 s beyond the interval.

**Cost.** While a base is due and one process of the backup is down, marks are that much further apart.

**Tests.** `TestBasesStartAlthoughEachLogOutlastsThePointInterval` failed without the fix. On real processes: `TestReproduction/upgrades/continuous-backup-never-starts-base`.
