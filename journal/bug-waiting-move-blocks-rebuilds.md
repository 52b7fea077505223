# A move that waited for disk space blocked other rebuilds

State: fixed.

- **Found** by a model testing the operator's tools. With `--max-moves 1` and one of four nodes dead, the only target of shard 0 lacked space. Two other shards kept two replicas, although their targets had space.
- **Cause.** The refused move counted against the limit on concurrent moves, without a time limit.
- **Fix.** It does not count while its target reports the shortage. It still counts against the limit of that target.
- **Cost.** When the target gains space, the moves in progress can exceed `--max-moves` until they end.
- **Test.** `TestRefusedMoveDoesNotBlockOtherRebuilds`. On real processes, the rebuilds were blocked in 1 of 1 runs before the fix, and in 0 of 2 after it.
