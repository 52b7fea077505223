# `feed create` timed out on 2,000 shards under heavy message loss

State: fixed.

Found by a model testing the operator's tools across releases. With one of three nodes down and 5% loss, the command failed after its default timeout of 60 s, although every shard served. It took 1 to 2 s without loss, and 17 to 23 s with 1% loss and all nodes.
A new continuous backup logs nothing for as long as it creates its feed. 0.5.0 was not run.

**Cause.** `CreateFeed` makes five rounds over all shards, and each waited for the timeouts of the request that was lost most often.

**Fix.** The schedule of a backup's early copies moved to the package `shardround`. Once half of a round's shards have answered, the others get copies of their requests.
The three loops of the package `feed` now share `runRound`, which covers `feed create`, `list` and `delete`, and a consumer's probes, pins, releases and barriers. A copy has the ID of its request, so an agent sees a retransmission.

- A feed's request first waits as long again as the first half took, because consumers are many and their barriers frequent.
- A consumer sends no early copy within 100 ms of its call. The reply would count as prompt (F12), and a scan from the present would omit the commits since the lost probe.

**Measurements.** Three cores of a busy host, 2,000 shards, one node down and 5% loss.

| Command | Before, in s | After, in s |
|---|---|---|
| `feed create` | 35, 40, 49, 51 | 3 to 4 in eight runs |
| `feed delete` | 14, 18 | 2.2, 2.6 |
| `feed list` | 1.9, 2.1 | 0.8, 0.8 |
| `feed read --timeout=55s` | 18 | 11, 14, 17 |
| The same from a snapshot | Failed | 47, 47, 56 |

**Cost.** A late request gets up to 30 copies in its first 65 s, also while its shard is down. [A review](review-of-copies-and-feed-rounds.md) measured that load.

**Not covered.** [Pages](bug-feed-pages-are-slow-under-loss.md), the second round of a barrier, and the barriers that an agent runs for a distant consumer get no copies.

**Tests.** `TestRoundsOfFeedsDoNotWaitForTheTimeoutsOfALostRequest` took 4 to 23 s of virtual time before, and takes under 3 s. `TestFirstProbesOfAConsumerGetNoEarlyCopyThatCountsAsPrompt` checks the 100 ms.
`TestFirstEarlyCopyWaitsAsLongAsTheFirstHalfOfItsRound` and `TestRequestToASilentShardGetsABoundedNumberOfCopies` check the schedule.
`TestReproduction/upgrades/feed-create-times-out-under-loss` passed 3 of 3 runs. Its limit is the timeout, so its one run without the fix passed too, with 49 and 35 s.
