# Empty scans stalled a backup on PostgreSQL with a synchronous standby

State: fixed.

- **Found by** a model reviewing the fixes to the connectors. It was a regression of [two](bug-postgres-switchover-lost-commit.md) of [them](bug-vanished-shard-truncates-export.md).
- **Symptom.** A backup of 20 items had not finished after 90 s, with 150 shards and 50 ms to the standby and back, or with 15 shards and 400 ms.
- **Cause.** A node runs one scan at a time, and each waited for a replicated commit. An empty scan of status records took four. Every idle shard makes one each 2 s, so the queue never emptied.
- **Fix.** A scan is confirmed by a later Get, outside its queue, and concurrent Gets share a commit. If the generation has changed meanwhile, the scan is repeated, so the
  server that confirms a page is the one that read it. Relaxed requests verify an empty page; they cannot precede its confirmation. The collector of status records
  uses a relaxed scan with neither step: it deletes by CAS, and a later scan finds what it omits.
- **Cost.** One more round trip for each other scan. The two backups take 3.7 s and 20 s. Release 1217076, which confirms no read, takes 2.5 s for the second.
- **Test.** `TestEmptyScanTakesOneCommitUnlessItIsRelaxed` in `kv/postgres`.
