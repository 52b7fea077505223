# A rebuild over a link that is slower than the writes does not end

State: open after an attempt.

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

**Test.** `TestRebuildEndsOnALinkThatIsSlowerThanTheWrites` is expected to fail.
