# A forced rotation locked out added nodes

State: fixed.

- **Found** by a model testing the operator's tools. With `--force`, all steps exited with 0, two added nodes got no certificate, and 9 of 15 shards stopped.
- **Cause.** The function that waits for the nodes also listed them, and `--force` skipped it whole.
- **Fix.** A forced `switch` still reads the placement table. If no node answers, it fails and changes nothing: a warning would have left the members locked out. The cost is that it needs one running node.
- **Tests.** `TestForcedSwitchIssuesCertificatesForAddedNodes`.
