# A rebuild over a link that is slower than the writes does not end

State: open after an attempt. The replica now holds a whole copy, but cannot be current while its link is slower than the writes.

Found by a model fixing [a full disk of the sender](bug-rebuild-fills-healthy-disks.md). The shard serves from two replicas, and the rebuild ends once the writes slow down. No data is lost.

**Cause.** Each round of a snapshot carries the changes during the one before. If the link or the receiver's disk is slower than the writes, the rounds do not shrink.
A transfer also starts again if its pinned files are about to fill the sender's disk.

**Attempt.** The sender now releases each file once it has sent it, so a merge behind the transfer pins nothing. A merge ahead of it still pins the unsent files that it replaces,
and restarts the transfer if those exceed the free space. Continuing the round from the merged files would avoid that, and is untried. Neither helps a link that cannot carry the writes:
the shard would have to refuse some.

**Second attempt.** The commit "Delay the writes of a shard that outpace its rebuild" held each write for up to 0.5 s while the writes exceeded half of what the replica received.
The test passed with it. It was then run once on real processes, with 800 commits/s (18 MiB/s) and a proxy of 8 MiB/s. The commits fell to about 160/s, and at worst to 50/s, without errors.
The replica installed snapshots, but after 167 s `status` had never shown three current voters, as without the change, which kept 800/s. The cause was not found, and the commit was reverted.
The throttle was off during the last chunk, and for a voter that catches up from the log. A transfer also ends after 5 s without a Raft message, which such a link may delay.

That was to be expected: once promoted, the replica falls behind again. Only a permanent throttle keeps it current, and one slow disk would then bound the shard, which [a slow follower must not](slow-replicas.md).

**Fix.** The receiver installs each round as a snapshot of its own, and stages the next as an incremental one. Before, it kept all rounds in files that no manifest listed, until they filled its disk or
the transfer restarted, and then had nothing. Now the third copy exists after one round and is at most two rounds old, merges bound its size, and a restart keeps it.
The sender logs a warning in the fifth round. No message changes, so the sender may be of 0.4.0. The engine's writer has one round instead of many.

**Safety.** A round ends in the state of one applied index, which is committed. The first chunk with another index follows the whole round, since chunks are accepted in sequence.
The receiver is then in the state that a complete transfer of that round would have left, after which the leader had truncated its log. The next round has every change since that state, which is what an incremental snapshot needs.
If the log reaches the round's index first, the applier discards the transfer, as before. A repeated chunk of an installed round must not count as the end of the transfer; that affects only progress.

**Real processes.** One shard had 10,000 values of 20 KB and 250 commits/s of three keys, and an empty node had a link of 40 Mbit/s. It installed rounds 43, 124 and 205 s after its start. No call failed, and 50,674 were checked.
The run ended before the last round.

**What remains.** The replica votes only once the writes slow down. A sender needs the space for the flushes of one round, and otherwise starts again.

**Tests.** `TestRebuildEndsOnALinkThatIsSlowerThanTheWrites` now writes for 15 s instead of 10, because the first round takes up to 13 s. It and `TestEachRoundOfASlowTransferIsInstalled` fail without the fix.
With its former 10 s, no round was installed in 9 of 25 runs. Its check that the replica is within a second of the writes is expected to fail, so this bug, which had counted as fixed, is open again.
