# A replica that joined a bootstrap late counted as one that had lost its data

State: fixed.

CI found it: `TestRequestsLeaveASilentLeader` timed out once. With `-race`, beside load, it failed 1 of 296 runs, and a copy that printed the replicas' states failed 3 of 1,134.

Two replicas can elect a leader and commit before the third has their reports. The third then had an empty log beside others with data, so it
[withheld its vote](bug-replica-votes-before-catch-up.md). If the leader failed before its first append, the shard stayed down with two healthy replicas.
Every test that injects a fault right after a bootstrap could fail in this way.

A replica whose incarnation the bootstrap names now joins with no floor, as soon as one peer reports data of that generation. The test is unchanged, and the copy passed all of 2,186 runs.

**Safety.** Recovery exists because an earlier incarnation may have voted or acknowledged. This one has run since before the history began, and has not entered Raft, so nobody relies on
anything that it has forgotten. Its state is that of a replica that joined in time and then lost all messages. The peer's data shows that a quorum has passed the checks of an empty start.
A later incarnation is not named, and a later configuration has a log position, so both follow the full procedure.

**Cost:** none known.

`TestLateReplicaOfABootstrapVotesWhenTheLeaderFails` failed with all 12 seeds before. `TestReplicaThatIsErasedAfterABootstrapDoesNotJoinAsALateOne` fails if the rule ignores the incarnation.
On real processes with one delayed node, the shard stayed down in 3 of 3 runs before, and in none of 3 after.

## A bug of the first fix

The late replica joined with term 0, and `up` took it for caught up. Stopped at once, it had a disk like an erased one. Copies of all three directories then waited for `accept-loss`,
so `TestClientAndCoordinatorRefuseOldDisksAfterAConfigReload` failed 3 of 66 runs. The replica now takes the reported term, with its vote spent, which only withholds a vote.
`up` also waits until every replica has an entry. That test is unchanged, and passed 45 of 45 runs. `TestLateReplicaOfABootstrapJoinsWithTheReportedTerm` failed with all 12 seeds before.
