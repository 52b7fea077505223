# A session misses the loss of a shard that did not answer it last

State: open, and impossible without ending intact sessions. 0.5.0 has it.

Found by a model fixing [sessions after a loss](bug-same-id-restore-keeps-sessions.md). A session writes on shard 1, and then reads on shard 0. Shard 1 loses the write, and an operator accepts that.
The session's next commit succeeds. In a large cluster this is the usual case, since two lost nodes share few shards.

**Proof.** A token has a timestamp and the position of shard 0. Take two runs that differ only in whether the survivor of shard 1 received the session's write before the other replicas were destroyed,
and a third in which the session never wrote. In the first and the third, the survivor's disk and the token can be equal. One needs a refusal. The other has lost nothing, and its tokens must stay valid.
Only the position of every shard in the session's history separates them, which is up to 2,000 positions in a cookie.

**Options, none built.**

- Refuse every token whose timestamp is above the survivor's last write. That ends the sessions of everyone who was active during the outage, also if nothing is lost. A write can wait
  for any time between its timestamp and the log, so no timestamp proves a token intact either.
- The same only if a loss is proven, as for a bootstrapped shard. That is what a rotation of the session token key does, which the manual names.
- Keep the position of the last write too. A removal writes to several shards, and the next write would replace it.

No refusal protects a card that was posted during the outage, so the operator must repeat recent changes of access lists in any case.

**Test.** `TestSessionWhoseLastShardIsIntactIsRefusedForAnotherShard`, expected to fail.
