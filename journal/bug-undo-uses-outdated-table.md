# `node undo` planned from the placement table of before the mistake

State: fixed.

- **Found** by a model testing the operator's tools. After a `node replace` of the given-up nodes, the undo reported success, and the mistaken history kept serving: 28 of 60 earlier writes were missing.
  After a `node add` or `replace` of other nodes, an undo of shard 0 evicted the new nodes, and stopped 3 of 6 shards.
  The tests of the fix showed a third form: a shard that had moved to two given-up nodes stopped, since their original directories lack it.
- **Cause.** Only the originals run during the undo, and their table predates every later change. A new history of shard 0 publishes that table above all others.
- **Fix.** The command first obtains the current table: from all nodes if they run, or else from the file in `--placement`. It checks that table (`undoplacement.go`), and sends it to the running nodes before it forces any configuration.
  It refuses a removed or leaving original, and an undo that would take two replicas from a shard that it does not return. For removed nodes the manual has an [export](../docs/recovery.md#exporting-abandoned-data).
- **Argument.** The originals receive a table that any running node could have sent them. It [only fences](bug-undo-fails-beside-unaffected-nodes.md) their logs, and the forced history exceeds the one that it records.
  The controller of an undone shard 0 finds an older table in the store, and replaces it by its node's, as after `accept-loss`; the command waits for that. So the published table descends from the current one.
  Both voters are members that the controller cannot remove by itself, so the other nodes accept their notices. A fenced replica now also reports that it lacks a known commit, so the table hides no reason to omit a shard.
- **Rejected.** A check of certificates alone misses removals, drains and rebuilds. Keeping the version of the originals' table low would let a disk of the mistaken history revert later changes.
  Readmitting removed nodes would end the rule that an ID is never used again.
- **Cost.** One flag. It first took one file, which [could be outdated](bug-undo-accepts-outdated-file.md).
  An undo of shard 0 used to readmit removed originals, by reverting the table; it now refuses them.
  If shard 0 has not served since the mistake, the undo needs all nodes running. A node accepts a table from the admin certificate.
- **Tests.** `undoplacement_test.go`, `TestSupersededReplicaReportsThatItLacksAKnownCommit`, and the mutations `undo.*`. Two earlier tests undid shards without a mistake while a node was stopped, and now make one first.
