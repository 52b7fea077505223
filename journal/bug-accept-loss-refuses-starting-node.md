# `accept-loss` refused while the empty node of the runbook was still starting

State: fixed.

Found by a full run of the checks on a busy host, where `TestLossOfTheBundledStoreIsAcceptedOnBothClusters` failed once with the race detector.

**How it showed.** "A lost majority" starts a lost node with an empty data directory, and then runs `accept-loss`. If that node did not answer yet, the command exited with 2 and asked for the step that had just been taken. It changed nothing.

**Cause.** Too few running replicas were a final refusal. Only `--new-address` waited for its nodes.

**Fix.** While a shard lacks a quorum and one of its nodes is down, the command repeats its check for the same 10 s. The conditions for a resumption are unchanged.

**Cost.** That refusal comes 10 s later.

**Test.** `TestAcceptLossWaitsForANodeThatIsStarting` starts the node 1 s after the command, and failed before.
