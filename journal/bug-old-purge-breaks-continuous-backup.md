# The purge of 0.4.0 breaks a continuous backup

State: fixed.

Found by a model testing upgrades. `node purge` of 0.4.0 exited with 0, and a healthy continuous backup got a gap. Only the command of 0.5.0 waited a minute for the backup. Agents waited 10 s.

| Option | Verdict |
|---|---|
| Refuse a request without a new mark | Breaks the commands of both releases. |
| The agent waits a minute after the request | The command of 0.5.0 would wait two minutes, and exceed timeouts that now suffice. |
| The agent waits until its clock reached the purge's timestamp a minute ago | Chosen. The wait of a command counts. |

The minute is in [service time](bug-one-clock-jump-erases-feed.md). The agent samples its logical clock at each pass of F7, so a jump does not shorten the delay.
At first a takeover started it again. A model reading the code noted that a shard which changes its owner more than once a minute then never completes a purge, so the shard record now has the sample.
A shard whose clock lagged behind the purge's timestamp waits for that much longer. The current command keeps its own wait, for agents of 0.5.0.

Tests: `TestTakeoversContinueTheDelayOfAPurge`, `TestPurgeOfAnEarlierReleaseCausesNoGap`, `TestPurgeGivesConsumersTheirTimeAfterAClockJump` and `TestPurgeDoesNotRepeatTheDelayOfItsCommand`.
