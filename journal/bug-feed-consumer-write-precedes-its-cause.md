# A consumer's write preceded the transaction that it had received

State: fixed.

Found by a model testing watches and change feeds. The consumer of one partition started from a snapshot, received a removal, and committed a card through another coordinator.
A consumer of the whole feed got the card first in 29 of 30 trials. Batches had no token that could have prevented it.

**Cause.** The snapshot had moved the clocks of only that partition by 250 ms, and the feed had only the order of commitTs.

**Fix.** Three parts:

- [Atomic units](bug-feed-card-precedes-removal.md) cover every transaction that had *committed* before another was submitted, so also one that only a feed had shown. Reads, conditions and backups already did. No token is needed.
- A batch has a session token of its cursor. With it, the consumer's commit follows the batch also within a unit.
- A snapshot of a partition tells the other shards of its jump, without waiting for them. So the order within a unit is nearly always right without the token too.

Waiting for all shards before each delivery would have ordered single transactions, but a partition would then stop whenever any shard is down.

**Cost.** One signature per batch, and one request to each other shard per snapshot.

**Tests.** The simulation and the audit now count a delivery as an acknowledgment, so P1 and P7 are checked against it for every observer. `TestJumpOfAClockReachesAllShardsOfAFeed` covers the third part. On real processes, 0 of 10 pairs are reversed.
