# A lost node did not raise `JubileeShardsDegraded`

State: fixed.

Found by a model following the runbook, with six nodes and little data.

**Cause.** The alert waited for 5 minutes, after which a dead node's replicas are moved.

**Fix.** It waits for 3 minutes.

**Test.** "a lost node raises an alert before its replicas have moved" in `deploy/prometheus/alerts_test.yml`.
