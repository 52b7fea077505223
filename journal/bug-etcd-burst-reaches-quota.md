# A burst from more than three agent nodes reached etcd's quota

State: fixed.

- **Found** by a model reviewing [the fix for pre-images](bug-etcd-pre-images-outage.md).
- **Symptom.** etcd raised its alarm, and refused the writes of all applications until an operator disarmed it. Nothing acknowledged was lost.
- **Cause.** Between two probes, 0.5 s apart, each node admitted a third of the space below 70% of the quota, whatever the number of nodes.
- **Fix.** The divisor is the number of nodes that can hold a shard of that etcd cluster. A batch counts only after its admission, so one that exceeds a node's share is still written.
  Each node can therefore exceed its share by one batch.
- **Result.** With 15 agents, a quota of 32 MiB and a burst of 120 MB, the file reached 102% and 112% of the quota before, with an alarm. It now reaches 82% and 83%, with none.
- **Cost.** With N such nodes, each writes at most 1/N of that space per 0.5 s. Further batches are repeated after the next probe.
- **Tests.** `TestBurstOfManyAgentNodesStaysBelowTheQuota` and `TestCandidatesAreCountedPerServer`.
