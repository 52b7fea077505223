# `credential revoke` succeeds, and the credential still works

State: fixed.

Found by a model testing credentials. Three of six nodes were paused during the command, which exited with 0. Cut off from the other three, they then served the revoked certificate on 12 of 12 keys.
With one of three nodes down, 14 of 80 watches of a revoked token also ended later than the promised 2 s, the last after 6.4 s.

**Cause.** The command succeeded whichever nodes were silent. A repetition could confirm nothing, since the name was gone. A node also confirmed a table before it had saved it.
A coordinator asked one random node per second for the table, also a dead one.

**Options.** Requiring every node is simplest, but then no revocation succeeds while one of 400 is down. A lease on the table would depend on clocks, and stop all services when shard 0 is cut off.

**Fix.**

- The table names the version of its latest revocation, and each frame of the store carries the highest that its sender has heard of. A node with an older table drops the requests of services, and fetches the table (A4).
- The command waits until no shard can serve without that (A6), and otherwise exits with 1. A repetition waits in the same way before it reports `not_found`.
- A coordinator asks four times per second while the cluster has credentials, and never the same node twice in a row, unless it uses relays.

**Why it is safe.** Call a node *confirmed* if it has saved the table. For a shard with an unconfirmed replica, the command needs confirmed replicas that follow a confirmed leader, so many that the others are no quorum.

1. A leader of an earlier term cannot pass an ownership check, since each quorum has a replica of the later term.
2. A later leader needs the vote or an acknowledgment of such a replica, sent after its report. That frame has the version, which is recorded before the frame is queued.
3. A confirmed node that restarts has the table on its disk. With an empty disk it is an unconfirmed node under 2.

A request that a node has already admitted is not checked again, as before. That includes one that it holds during a handover. Nodes of release 0.5.0 send no version and report no saved table, so the argument needs all nodes upgraded.

**Cost.** Two or three bytes per frame after the first revocation. The command fails while a majority of any shard is silent, or a shard with a silent replica has no leader.

**Tests.** `TestRevocationIsConfirmedOnlyIfNoShardCanServeWithoutIt`, `TestRevocationFailsWhileAMajorityOfAShardIsSilent`, `TestNodeThatLacksAKnownRevocationServesNoService` and `TestConsecutivePollsAskDifferentNodes`, with the mutations A4.knownRevocation and A6.
The reproduction required exit code 0, so a copy accepts the failure and repeats the command. It passed 3 of 3 runs, and showed the fault in 3 of 4 on release 0.5.0. The watches ended within 0.4 to 0.6 s, in three runs of 40.
