# The loss of a whole shard of an outside store cannot be accepted

State: open.

Found by a model that followed the manual. Storage nodes with `--external-agents` lost all disks, and `node bootstrap --discard-writes` started their shards empty.
The agents halted and named `accept-loss --store`, which failed with "shard 2 is missing from its server". After a restart they exited with that error.

- **Effect.** No shard serves, even an intact one. No answer is wrong. The manual now says to restore the server or a backup.
- **Cause.** The acceptance rewrites leases, and only `init` creates them.
- **Why it is open.** A wrong prefix or order of servers gives the same error, and an empty shard there would report saved keys as absent.
  A fix needs its own explicit consent, and agents that start without the shard.
- **Test.** `TestLossOfAWholeShardCanBeAccepted` is an expected failure.
