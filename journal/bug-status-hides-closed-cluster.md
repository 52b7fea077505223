# `status --check` succeeded on a cluster that a restore had closed

State: fixed.

- **Found by** a model testing the backup tools.
- **Symptom.** After a killed restore, it printed "6 of 6 serving" and exited with 0, while every call failed.
- **Cause.** Agents did not report that their shard is closed.
- **Fix.** They do. `status` prints the count and the remedy, and `--check` fails. The shards still count as serving, because `up` must start the cluster for a resumption.
- **Tests.** `TestStatusCheckFailsUntilRestoreCompletes`.
