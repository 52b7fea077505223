# Without a cluster time, an accepted loss keeps its shards closed

State: fixed.

Found by a model testing accepted losses. It was a regression of [the closure of resumed shards](bug-id-expiry-after-a-loss-has-gaps.md): 0.5.0 exited with 0 and served in both cases.

- etcd has lost writes, and one of three agent nodes runs. The operator runs `accept-loss --store 2 3`. No clock is wrong.
- Two of three storage nodes are lost. One starts empty with a clock that is 30 s ahead. The operator runs `accept-loss 1 2 --discard-writes`.

The command exited with 1 after a minute, with "shard 0 gave no result", and no read succeeded. In the first case, the remedy that it named was tried, and failed in the same way. With a second agent node, or a correct clock, the command succeeded.

**Cause.** While the [cluster time](../docs/internals/network.md#cluster-time) was unknown, `idExpiry.mayExpireLiveCommit` held every request, also that of the command's first phase. A shard opens only after that phase.

**Fix.** An agent that has no cluster time 5 s after its takeover answers with the estimate by which it bounds IDs. The horizon is above all such estimates, and above the command's clock if no shard has a cluster time.
The command waits for the greatest difference between those times before any shard stores the horizon. A shard whose estimate is over 10 minutes off fails with that reason, and stays closed.

**Safety.** Without a cluster time, an agent records the bound of each ID that is over 1 s ahead of that same estimate. So step 3 of the earlier argument holds unless every remaining clock, the command's too, is behind the time of an earlier ID.
That equals a majority that starts with the same wrong clock. Each shard still waits until its own time has passed the horizon, so step 4 holds. An import's expiry is unchanged.

| Rejected option | Reason |
|---|---|
| Let each shard use its own estimate unchecked | One clock that is a year ahead would store a lossHorizon that refuses IDs for a year. |
| Use only the command's clock | It may be behind, and an ID could then commit twice. |

**Cost.** Without a cluster time, the shards open up to 5 s later, plus the difference between the clocks.

**Tests.** `TestAcceptedLossExpiresIDsWithoutAClusterTime` (mutation `S14.estimate`), `TestExpiryCoversEveryClockWithoutAClusterTime`, `TestReproduction/upgrades/lone-agent-cannot-accept-loss` and `TestReproduction/upgrades/wrong-clock-prevents-accepted-loss`.
Each script passed at least three times. So did one run with a clock that was 30 s behind. With one that was a year ahead, the command named it, and opened only the other node's shards.
