# A Go session follows the switch to a restored cluster

State: fixed. 0.5.0 has it.

Found by a model following the runbook. A session removed a member after the backup, the client switched to the restored cluster, and the session posted a card that the member read.
A session also brought the old cluster's timestamp into the new one, which made the retention delete a feed's transactions.

**Cause.** A token belongs to one cluster ID, but a `Session` did not. `GetToken` even signed the old history for the new cluster.

**Options.**

- Fail only the first commit. A retry loop, or a second goroutine, would post the card.
- Refuse every call for good, as for a token. Built first. It ended the manual's recipe for live updates at the switch, because that reads with the session of its watch.
- Refuse every call, but let reads continue once a watch of the session has reported the switch. Chosen.

**Fix.** A session with a history, or with a call in progress, is refused by any other cluster with `ErrInvalidToken`, and its token stays that of the old one. A watch reports an interruption that matches that error.
It continues in a new session without a timestamp, which then also makes the reads. A coordinator ends the stream instead, since a new token would replace the caller's. TypeScript behaves like Go.

[Another entry](bug-same-id-restore-keeps-sessions.md) covers a restore under the same cluster ID, and an accepted loss.

**Cost.** Two uncontended lock operations per call. An application with a long-lived session must replace it after a restore.

**Tests.** `sessioncluster_test.go`. `TestClientAndCoordinatorFollowRestoreIntoNewCluster` expected the old session's commit to succeed. It now expects the refusal, and the same commit to succeed in a new session.
