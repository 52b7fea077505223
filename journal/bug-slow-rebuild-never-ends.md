# A rebuild over a link that is slower than the writes does not end

State: open after an attempt.

Found by a model fixing [a full disk of the sender](bug-rebuild-fills-healthy-disks.md). The shard serves from two replicas, and the rebuild ends once the writes slow down. No data is lost.

**Cause.** Each round of a snapshot carries the changes during the one before. If the link or the receiver's disk is slower than the writes, the rounds do not shrink.
A transfer also starts again if its pinned files are about to fill the sender's disk.

**Attempt.** The sender now releases each file once it has sent it, so a merge behind the transfer pins nothing. A merge ahead of it still pins the unsent files that it replaces,
and restarts the transfer if those exceed the free space. Continuing the round from the merged files would avoid that, and is untried. Neither helps a link that cannot carry the writes:
the shard would have to refuse some.

**Test.** `TestRebuildEndsOnALinkThatIsSlowerThanTheWrites` is expected to fail.
