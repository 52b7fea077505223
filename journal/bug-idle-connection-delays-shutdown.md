# An idle connection delayed a coordinator's exit

State: fixed.

- **Found** by a model testing the earlier fixes. The exit took 10 s instead of 0.5 s.
- **Cause.** The [wait for unsent replies](bug-shutdown-truncates-reply.md) ignored their size.
- **Fix.** It lasts as long as the written bytes need at 16 KiB/s.
- **Tests.** `TestShutdownDoesNotWaitForAnIdlePeer`.
