# A continuous backup has no restore point within an outage

State: open. No fix was built.

Found by a model comparing the statements of the manual. It promised the state of any moment, to within 20 s, and said further down that an outage has no point.

**Effect.** While the process with shard 0 is stopped, or any shard is down, the cluster commits and the feed keeps those commits. After the backup has caught up, only the states before and after the outage can be restored.
`--as-of` refuses a time over a minute into the outage, and names both points. No commit is lost, and no answer is wrong.

**Cause.** A point needs a mark, and a mark needs a barrier on all shards at that moment. The barrier makes its timestamp a cut in real-time order.

**Considered.** The logs have a timestamp for each write, so they can be cut anywhere. But such a cut lacks the real-time order: it can have a card without the removal that another session had finished earlier.
A fix would have the nodes create marks by themselves, which covers a stopped backup and still not a shard's outage.

**Test.** `TestMomentWithinAnOutageOfTheBackupHasARestorePoint` is expected to fail.
