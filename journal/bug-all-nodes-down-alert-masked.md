# A second cluster masked the loss of all nodes

State: fixed.

- **Found** by a model following the manual, with two clusters in one Prometheus.
- **Cause.** The rule was `absent()` over all clusters.
- **Fix.** The rule names each cluster that had a sample in the last hour and has none now. It continues beyond that hour while any target is down. The cost is that retiring a cluster raises the alert for an hour.
- **Tests.** The case "another cluster does not mask the loss of all nodes" of `TestAlertRules`.
