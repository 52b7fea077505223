# An abandoned disk's commit index halts the replica of a later history

State: fixed.

One of 300 seeds of `TestSimulationWithoutDiskRollback` did not converge. A node had lost its disk, and reported a lost majority although both other voters had every entry.
Its sync record stated a log end of 197 and a commit index of 413, while the shard had 213 entries. The code is that of release 0.4.0, and does not depend on the setting.

The node had earlier returned to a disk of an abandoned history. Its record proved that disk old, so each new record kept the later history's position.
But it took the commit index from the abandoned log. The next disk loss then read that index as a commit that no voter has. No write was lost, and the halt lasts until the log passes that index.

I first suspected the verification of log samples, since the replica waited for no report. A dump of the decision's input showed the cause at once.

| Option | Verdict |
|---|---|
| Limit the commit index to the record's position | Loses a detection: a leader can commit an entry before its own sync. |
| Ignore the log's commit index while its rollback floor is of a later history | Chosen. The seed passed with this change alone. |

`TestAbandonedLogAddsNoCommitToTheRecordOfALaterHistory` fails without it.
