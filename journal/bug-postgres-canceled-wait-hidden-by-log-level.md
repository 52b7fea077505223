# `client_min_messages` hid a canceled wait for the standby

State: fixed.

- **Found by** a model testing [the fix for switchovers](bug-postgres-switchover-lost-commit.md).
- **Symptom.** With `client_min_messages = error` and the standby down, a canceled commit was acknowledged, and a failover lost it.
- **Cause.** PostgreSQL reports that cancellation only by a warning.
- **Fix.** Each session sets `client_min_messages = warning` before its first commit. It costs nothing.
- **Test.** `TestCanceledWaitForTheStandbyIsNoAcknowledgment` now runs with that setting.
