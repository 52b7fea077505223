# Clients accept a copy of a cluster at the original's addresses

State: impossible.

A model found it among the manual's limits. [Agents now detect a copy of their outside store](bug-outside-store-rollback-undetected.md). For the bundled store, one case cannot be detected:

1. All nodes stop, and their disks move to new machines with the same addresses. A new client must be served.
2. The disks are copied instead. The originals acknowledge a write, and stop. The copies then start at those addresses. A new client must not be served.

The new machines and the client have the same files and messages in both. That also holds for `cp`, if execution 1 moves the directories with it.
Nodes [recognize copied files](bug-old-disk-and-second-loss.md), but refusing three copies would stop that move, which `TestCopiesOfAllDirectoriesServeAndSurviveALaterLoss` requires.

A client that has used the original now [refuses an older state](../docs/recovery.md#clients-and-stale-replicas). On real processes, a running coordinator reported 60 of 60 saved keys as absent, and now fails with the cause.
That costs about 20 to 35 bytes in each reply, a retransmission if a reply of the previous leader arrives after one of the next, and a restart of clients after a deliberate return to old disks.
`TestRunningClientRefusesOldCopiesOfAllDisks` and `TestClientRefusesAnOlderStateOfAShard` check it.

A copy can overtake the original's term and index before its first reply. So each leader stores its term, its ID, its first index and the previous term in its log, and a client asks a new leader for
those records. In one history none contradicts a committed position, so a missing record raises no alarm. Comparing only the indexes missed a copy that had skipped the client's term.
That costs one key per election, and at each change of leader a round trip and a retransmission for each client, or 1 s if only a relay reaches the leader.

## Session tokens

A token of format 2 has the placement table's version, and the position of the shard that answered the session last. A process checks both before that session's next call.
On real processes, the command line and a new coordinator showed such a session a removed member, and now fail with the cause. Tokens stayed usable after `accept-loss`, `restore` and an upgrade.

| Option | Verdict |
|---|---|
| Refuse a timestamp above the shard's clock | A healthy shard's clock lags after its outage, and a copy's catches up. |
| Add the token's position to those of the process | After a deliberate return to old disks, one old cookie would stop a coordinator. |
| Refuse the token as invalid | Applications then drop it, and get the old data. |

**Cost.** Tokens have 100 characters, not 36. A call waits for up to four more round trips if its process has not seen the token's table or leader, and once per session for up to 1 s if that shard is down.
It fails while no reachable node has the token's table. A deliberate return to old disks needs a rotation of the session token key.

Two cases equal a client without a token. If the token's shard does not answer, the run equals one with a shard cut off, where the others must serve. If the copy has the token's table and position, but lacks a write
to another shard, the token equals one from before that write: a token of bounded size cannot have a position for each of 8,192 shards.

`TestCopyOfAllDisksDoesNotServeAfterTheOriginalHasContinued` is expected to fail.
