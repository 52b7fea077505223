# `status` reported the rollback setting on nodes that could not apply it

State: fixed. `status` reports it, and the upgrade still needs a writable record directory.

Found by a model testing the fixes of the bundled store, in a rolling upgrade from 0.5.0 with a read-only directory of `cluster.yaml`.

**Effect.** No node could write its [durable records](bug-damaged-log-tail-loses-write.md), so an intact majority waited after a power loss. `status --check` had succeeded, and printed "assuming no disk rollback".

**Cause.** `status` printed the table's setting. Only `node configure` read that of the replicas.

**Fix.** `status` names each node with a voting replica that lacks the table's setting, and `--check` fails. A node reports the end of its records at once, even if its replicas are idle.
Under the unit of 0.5.0, only the data and runtime directories are writable, and a record in either proves nothing after a reboot. So there is no safe default to fall back to.

**Cost.** None.

**Tests.** `TestStatusNamesNodesWithoutTheRollbackSetting` and `TestSettingIsNotReportedWithoutDurableRecords`.
