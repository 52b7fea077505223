# One full key caused refusals for its whole node

State: fixed.

Found by a model measuring a cluster of 400 nodes, where it is the suspected cause of 6 to 11% failures. That run was not repeated.

**Cause.** A key near its 1,024 unfolded versions reported that in each Prepare reply, and clients shrank their window for the whole node. The wait for version capacity also counted as the node's latency.
The report stood in for a missing limit on the key's own queue.

**Fix.** The key [refuses its own excess](bug-hot-list-hangs-node.md), sends no such report, and marks the replies that have waited.

A build with a limit of 16 versions showed the effect on three nodes, with 4,000 writes per second on one list and 100 on another key of its shard. Both builds ran side by side twice, on a heavily loaded machine.
Before, 56% and 74% of the latter were refused, and the rest took up to 7.5 s. After, none was refused, and the longest took 0.24 s.

**Cost.** The agent refuses the excess, not the client, so each refused commit has cost its shards one round. The overloaded list itself fell from 1,020 to 500 commits per second in one run, and from 1,640 to 1,130 in the other.

**Tests.** `TestFullKeyIsNoCongestionOfItsNode` and `TestOverloadedKeyDoesNotAccumulateRetries`.
