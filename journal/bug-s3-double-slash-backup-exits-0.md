# A backup under a prefix with two slashes exited with 0, and was unusable

State: fixed.

Found by a model testing outside services with 0.5.0. `backup s3://backups/prod//monday` on SeaweedFS printed "still lacks 15 shards" and exited with 0: 4 of 4 runs.

**Cause.** That server normalizes the key of an object, but not the prefix of a listing. The command accepted missing shards even of its own range.

**Fix.** A shard of the run's own range that is not listed is an error. Before a new backup under such a prefix, the command stores, lists and deletes a test object, so it refuses before it pins a snapshot or creates a feed.
Cleaning or refusing all such prefixes was rejected: a server that keeps keys as they are may hold working backups there.

**Cost.** Three requests, only for such a prefix.

**Tests.** `TestBucketStore`, against SeaweedFS, and `TestBackupFailsIfItsOwnFileIsGone`.
