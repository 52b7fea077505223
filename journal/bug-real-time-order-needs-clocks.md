# Two stopped clocks showed the new card with the old access list

State: fixed.

A model found it among the manual's limits. Rule V7 skipped the validation of a read if a write's age exceeded the read's duration by the clocks of both the client and the agent.
In the simulation, the agent's clock stops for 50 ms before a read, and the client's for 100 ms during it. The read then returned the card without the earlier removal.

No measure of time can replace V7 safely: with both stops, the two processes observe the same as for a card that was written before the read began.
So V7 is removed, and only watermarks spare a validation. Their [argument](real-time-order.md) uses no clock, and half of the random seeds already ran that way.

**Cost:** a read of several shards takes a second round if a key was written since the client last heard from its shard. In the [earlier runs of the latency model](real-time-order.md):

| Cluster | Reads in one round | Read requests per transaction |
|---|---|---|
| 15 shards, 1 client | Unchanged | Unchanged |
| 500 shards, 24 clients | 88% instead of 95% | 19% more |
| 2,000 shards, 70 clients | 48% instead of 96% | 58% more |

The peak rate of a large cluster was measured with V7, and is probably lower now.

`TestRealTimeOrderWhileTwoClocksStopInTurn` failed before. The test that required one round for a quiet client now requires two for its first read, and one for the next.
