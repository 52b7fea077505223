# A pause ended a rebuild permanently

State: fixed.

Found by a model testing recovery. A leader rebuilt an empty follower while the other follower was dead. After a pause of 2 s the shard had no leader until an operator acted.

**Cause.** The leader stepped down without its quorum, and [the empty replica withheld its vote](bug-replica-votes-before-catch-up.md) even from that leader. No release had this regression.

**Fix.** A replica that has lost its data votes for a process that it has already followed, if that has reached its floor. It costs nothing.

**Test.** `TestRebuildContinuesAfterAPauseWhileTheOtherFollowerIsDown`. The tester's script passes.
