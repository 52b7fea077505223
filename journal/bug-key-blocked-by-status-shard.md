# A key is unreadable while the status shard of its write is cut off

State: impossible.

A model found it among the manual's limits. Key K on a healthy shard has a tentative version of transaction T, whose status record is on shard S.

1. The commit CAS succeeds, and the writer is acknowledged and tells its caller. The writer crashes, every Resolve is lost, and S is cut off.
2. The writer crashes and its Commit is lost. S aborts T, every Resolve is lost, and S is cut off.

Every running process outside S has received the same messages in both. A read of K must return T's write in the first, and must not in the second. So it can only wait or fail.
More copies of the outcome before the acknowledgment only enlarge the set that has to be cut off, unless they include every written shard. Even then the cut can follow the CAS directly: a session
that has read T's write on S must then see it in K, and one that has read S after an abort must not.

[A review](impossibility-review.md) names a part that was not tried.

Other keys, other fields, and a key that a later write has replaced are served (rule G9). `TestKeyIsReadableWhileTheStatusShardOfItsWriteIsCutOff` is expected to fail.
