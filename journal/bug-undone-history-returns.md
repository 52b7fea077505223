# After an undo, one disk of the mistaken history replaced current replicas

State: fixed.

- **Found** by a model testing recovery. The machines rebooted during the undo of a `node bootstrap`, and the shards served. A node later started on its mistaken directory, and the two others gave up their data.
- **Cause.** The undo started a later history only for shards of which a table or sync record still knew the mistaken one. The others continued in the original history, whose ID is lower.
- **Fix.** Rebooted originals are identical to those of a cluster without a mistake, so the operator must state the undo. `node undo --shards` forces a configuration of each listed shard, whether or not it serves.
  It refuses while an unnamed node runs with data of one. `bootstrap` and `accept-loss` print the list. The [rules for histories](bug-accept-loss-original-disk.md) are unchanged.
- **Cost.** One command. If no running node knows the mistaken history, the clocks of the two commands order the histories, as for any two such commands.
- **Test.** `TestUndoneHistoryDoesNotReplaceCurrentReplicas`.
