# A burst from more than three agent nodes can reach etcd's quota

State: not reached.

- **Found** by a model reviewing [the fix for pre-images](bug-etcd-pre-images-outage.md). It has not been reproduced on real processes.
- **Symptom.** etcd raises its alarm, and refuses the writes of all applications until an operator disarms it. Nothing acknowledged is lost.
- **Cause.** Between two probes, 0.5 s apart, each node admits a third of the space below 70% of the quota, whatever the number of nodes.
  Together they must write at least 30% of the quota between two probes: 614 MiB at the default.
- **Fix to try.** Replace `writerCount` by the number of nodes that can hold a shard of that server. With hundreds of nodes, one large item would then
  exceed a node's share, so it should start a probe instead of refusing.
- **Test.** `TestBurstOfManyAgentNodesStaysBelowTheQuota`, an expected failure.
