# Two voters that were only paused needed an operator

State: fixed.

Found by a model testing long pauses on real processes.
Both voters of a demotion were paused for 8 s. They then waited for the third node if a file of sync records had been deleted, or if they had no runtime directory and were paused twice.

**Cause.** The records in memory were used only without a runtime directory, and the next incarnation did not keep them.

**Fix.** After a long pause, a replica without a loaded record uses and keeps the one from memory. A record in the file takes precedence.

**Cost.** None.

**Test.** `TestTwoVotersResumeAfterRepeatedPausesWithoutSyncRecordFiles`.
