# `JubileeStorageFailed` never fires for an outside store

State: fixed.

0.4.0 and 0.5.0 have it too.

Found by a model testing the alert rules in Prometheus 2.42. While PostgreSQL or etcd was down, `status` reported a store error, but `jubilee_storage_failed` stayed 0. `JubileeShardsUnavailable` and `JubileeCallsFailing` fired.
The expected alerts also fired for a killed node, a paused majority, the loss of all nodes, a detached disk and a backup's detached volume. Rolling restarts raised none.

**Cause.** `GetStatus` moves `DiskError` to `StoreError` on an agent node, and `collectNodeMetrics` does not test that field.

**Fix.** The metric tests `StoreError` too.

**Tests.** On real processes: `TestReproduction/upgrades/store-failure-raises-no-alert`.
