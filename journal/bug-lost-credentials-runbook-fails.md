# The procedure for lost credentials failed with added nodes

State: fixed.

- **Found** by a model testing the earlier fixes. `switch --force` exited with 1.
- **Cause.** It [required a running node](bug-rotate-force-omits-nodes.md), and that procedure stops all.
- **Fix.** The procedure's empty certificate files name the added nodes, so with them no node is required.
- **Tests.** `TestForcedSwitchOfAStoppedClusterIssuesTheRequestedCertificates`.
