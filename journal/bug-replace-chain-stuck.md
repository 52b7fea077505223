# The replacement of a dead replacement never finished

State: fixed.

Found by a model testing membership. Node 4 died while it replaced node 3. After `replace 4`, node 5 got no replica, and every shard stayed on two copies.

**Cause.** Node 5 was reserved for the replicas of node 4, but the redirection of a move ignored successors and skipped reserved nodes.

**Fix.** New and redirected moves choose their target by one function, `chooseReplacement`. A replacement also inherits the predecessors of the node that it replaces.
Without that, the replicas of node 3 whose moves had not started would spread over the whole cluster. There is no cost.

**Tests.** `TestReplacementOfADeadReplacementInheritsAllShards` and `TestRandomHistoriesFinishDespitePermanentFailures`.
