# A retry after a restore to another shard count was reported as not committed

State: fixed.

- **Found by** two models, testing the backup tools and the commit protocol.
- **Symptom.** After a restore from 15 to 30 shards, 53 of 100 unchanged retries of committed transfers failed with `ErrNotCommitted` and `ErrIDReused`. A new ID then applied them twice.
- **Cause.** The request digest hashed the keys in the order of their shards, and the restore copied it.
- **Fix.** A new digest hashes the keys in name order. A stored one also matches in the shard order of the cluster that committed it, whose shard count a restore
  appends to the digest, once. The encoding is unambiguous, so a match in either order implies the same request.
- **Rejected.** A restored digest that matches every request would acknowledge a reused ID whose writes were never applied.
- **Cost.** One more sort per commit, and a second hash when the first does not match. Backup format 3 keeps earlier releases from restoring digests that they would misjudge.
  A record that an earlier release has already restored to another shard count lacks that count, and stays as it was until its ID expires.
- **Tests.** `TestRetryMatchesAfterRestoresToOtherShardCounts`, `TestRetryMatchesAfterRestoresOfFormat2Fixture`, `TestDigestIsIndependentOfShardCount`, `TestRetryMatchesDigestInLocalShardOrder`.
