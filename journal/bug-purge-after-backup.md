# `node purge` succeeded while the erased value was on every node

State: fixed.

- **Found by** a model testing the operator's tools.
- **Symptom.** After 60,000 keys were overwritten during a backup, the purge exited with 0 in 1 s, and the old value was in a table file of each node.
- **Cause.** The old values were pre-images, live records that agents delete at about 1,200 per second. The purge waited only for two counters, and gave up on those after 20 s.
- **Fix.** The command first has every agent remove what was replaced up to one timestamp, and waits for that without a bound of its own (rule S11). That covers pre-images,
  running backups, unfolded versions, tombstones, the chunks of large items and intent records. The agent deletes only by the existing rules of collection, so their safety is unchanged.
- **Cost.** A purge scans all records, at up to 25,600 per second and shard, and waits for backups that began before it.
- **Tests.** `TestPurgeRemovesWhatABackupHasKept`, `TestPurgeRemovesFieldsOfLargeItem`.
