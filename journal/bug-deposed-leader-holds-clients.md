# A deposed leader holds its clients for 4.5 s

State: open.

Found by a model testing the [fix for two slow survivors](bug-zone-loss-leaves-pair-without-leader.md), which introduced it. No answer is wrong.

**Trigger.** A leader has not heard one follower for 1 s. It then loses the other, while the two reach each other and clients still reach all three. For example, node 3 pauses for 2 s, and node 1 is cut off from the other nodes as it resumes. Five replicas behave alike.

**Effect.** The followers elect a successor within about 0.5 s, but the shard's calls wait until the former leader steps down.

| Three runs each | Time until all shards commit |
|---|---|
| With the pause | 4.65 to 4.86 s |
| Without the pause | 0.62 to 0.96 s |
| With the pause, on the nodes before that fix | 0.85 to 0.91 s |

**Cause.** `isAwaitedForLastQuorum` keeps the leader for 3 s more. Meanwhile it accepts requests and answers pings, so `router.Table` does not count it as silent, and no copy goes to another replica.

**Possible fix.** A leader with `IsQuorumStalled`, which is set after about 1 s, could answer NOT_OWNER without stepping down. The status of a leader behind a saturated link has that flag too, so the change needs the measurements of that fix again.

**Test.** `TestReproduction/limits/deposed-leader-holds-clients`.
