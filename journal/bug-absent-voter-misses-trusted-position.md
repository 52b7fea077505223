# A voter that misses a new trusted position does not count as intact

State: fixed. The empty voter must run 0.5.1.

[The final check](final-check-of-0.5.md) found it with `TestSimulationOfFiveReplicas -simulation-first-seed 4600083 -simulation-seeds 2`. That seed fails at b4a4112a too.

- **Effect.** With `--assume-no-disk-rollback`, an intact majority does not serve within 5 s. It waits for the other voters, or for `accept-loss`. No write is lost, and no answer is wrong.
- **Cause.** A leader [advances the trusted position](assume-no-disk-rollback.md#rules) when a voter rejects an append with an empty log. Another voter that is cut off at that moment has a log that ends
  before the new position. After a restart it looks like the former disk of the empty voter, and needs every report.
- **Window.** The empty voter needs that node's report first, so the node must be cut off between its report and the new position. In the seed, the position followed the last report by 0.15 s.
- **Fix.** The empty voter [claims a new disk ID](bug-unmounted-volume-loses-write.md), which revokes only its own former disk. The earlier trusted position [stays valid for replicas of 0.5.1](bug-former-machine-of-0.5.0-loses-write.md).
- **Test.** `TestIntactMajorityServesAfterAPartitionDuringARebuild`, with three replicas. It was an expected failure.
