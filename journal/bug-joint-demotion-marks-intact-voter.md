# A replica that returned during its demotion made an intact voter count as lost

State: fixed.

Found by reasoning, by the model that fixed [intact-voter-declared-lost](bug-intact-voter-declared-lost.md). The storage simulation showed it in 3 of 40 seeds, and shows it in none now. It was not run on real processes.

1. Node 3 returns during the joint configuration of its demotion. It receives the configuration with two voters, and a later entry.
2. Node 2 syncs only the configuration, and crashes. The leader's disk is lost.
3. Node 2 reboots, and takes node 3's entry for a lost commit. The shard waits for `accept-loss`, although no write is lost.

**Cause.** The leader held uncommitted entries back only once the joint configuration had ended.

**Fix.** It holds them back from every other member as soon as the incoming side has two voters.

**Safety.** Raft permits the delay of any message. Every quorum of that joint configuration has both incoming voters, who are a majority of the outgoing three. So no commit or election waits for a held entry.

**Cost.** The outgoing voter gets an entry one commit later.

**Tests.** `TestReturnDuringJointDemotionDoesNotMarkARebootedVoterAsLost` and the mutation `learner.jointDemotion`.
