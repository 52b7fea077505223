# A shard that could not commit was reported as serving

State: fixed.

Found by a model following the runbook. One follower was being rebuilt when the other died. Every call failed, but `status --check` exited with 0, and `jubilee_node_serving_shards` counted the shard.

**Cause.** A leader counted as serving once it had applied an entry of its term. The empty voter answered its heartbeats, so it never stepped down. A voter with a hung disk does the same.

**Fix.** A leader reports a stalled quorum if for 1 s no majority is live and has all committed entries, or if it has had uncommitted entries for a request timeout without a commit.
Status and metric then do not count the shard. It keeps leading, since the rebuild that ends the outage needs it.

**Cost.** One pass over the followers per heartbeat. A shard whose single entry takes longer than the request timeout is reported as unavailable meanwhile.

**Test.** `TestLeaderReportsAQuorumThatCannotCommit`.
