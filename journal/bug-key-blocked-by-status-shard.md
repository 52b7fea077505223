# A key is unreadable while the status shard of its write is cut off

State: open after an attempt.

A model found it among the manual's limits. Key K on a healthy shard has a tentative version of transaction T, whose status record is on shard S.

1. The commit CAS succeeds, and the writer is acknowledged and tells its caller. The writer crashes, every Resolve is lost, and S is cut off.
2. The writer crashes and its Commit is lost. S aborts T, every Resolve is lost, and S is cut off.

Every running process outside S has received the same messages in both. A read of K must return T's write in the first, and must not in the second. So it can only wait or fail.
More copies of the outcome before the acknowledgment only enlarge the set that has to be cut off, unless they include every written shard. Even then the cut can follow the CAS directly: a session
that has read T's write on S must then see it in K, and one that has read S after an abort must not.

**Fixed parts.** [A review](impossibility-review.md) showed that K also stayed blocked when a reachable process knew the outcome. On 12 real nodes, K's nodes were killed just after a commit, and S's were paused.
K was unreadable for the whole test, of 40 s. Rule G12 now frees it in two ways:

- Another shard of T sees the attempt in K's gossiped unresolved list, and forwards the outcome. K was readable 3.4 to 4.3 s after its nodes started. Asking those shards would need their numbers in every stored version.
- T's client repeats its Resolve when one of its own requests is blocked there: 1.5 s. Agents cannot call a client.

**Cost.** A shard keeps up to 65,536 outcomes in memory, and a client its last 8,192 Resolves. Once they are forgotten, the two executions above are alike again. Without a fault, no message is added.

**Tests.** `TestKeyIsReadableIfAnotherShardKnowsTheOutcomeOfItsWrite`, `TestKeyIsReadableByTheClientThatKnowsTheOutcomeOfItsWrite`, and the simulation's profile `forwarding`, which checks that each Resolve is true.

Other keys, other fields, and a key that a later write has replaced are served (rule G9). `TestKeyIsReadableWhileTheStatusShardOfItsWriteIsCutOff` is expected to fail.

## Retention of outcomes

A shard used to forget an outcome after 30 s, or after 32,768 later ones. An agent does not know an attempt's other shards, so it now computes *settledTs*: the least of all other shards' resolvedTs,
and below every prepareTs in their lists. An outcome above settledTs moves to a second list instead of being forgotten. For an abort, the timestamp is the clock plus the commit window.
When that list is full it refuses new outcomes, because a shard that is down needs those from the start of its outage.

On real processes, 32 callers wrote K and another shard. K was cut off for 47 s, S for good, and their coordinator was killed. 17 of the 32 keys stayed blocked before, and none after.

**Safety.** Only the time for which an outcome is kept changes. It is final, so a forwarded Resolve is true at any time.

**Cost.** Up to 32,768 more outcomes, or 1.5 MiB, per shard while any shard is down.

**Limits.** The lists are lost when their agent is replaced. A second outage gets only the 30 s while a first keeps the second list full.

**Tests.** `TestKeyIsReadableAfterALongOutageIfAnotherShardKnowsTheOutcome` (mutation `G12.retain`), `TestOutcomeIsRetainedUntilEveryShardHasResolvedIt` and `TestLaterOutcomesDoNotEvictOutcomeThatAShardNeeds`.
