# After a reload, PostgreSQL's commits do not yet wait for the standby

State: fixed.

Found by a model testing outside stores. `synchronous_standby_names` was reloaded while the checkpointer was in a slow sync. Agents resumed, `pg_stat_replication` showed `sync`, and a failover lost 5 of 5 acknowledged commits.

**Cause.** Agents trusted `current_setting`. But a commit waits only once the checkpointer has copied the setting to shared memory, and no view shows that flag.

**Options.**

| Option | Verdict |
|---|---|
| Run `CHECKPOINT` | It needs `pg_checkpoint`, and hundreds of agents would start checkpoints. |
| Compare each commit's LSN with `flush_lsn` | It needs `pg_read_all_stats`, which the role may lack, and nothing says when the comparison may end. |
| Watch for the wait event `SyncRep` from a second connection | It is silent, but needs a further connection to the same host while the pool may be full. |
| **Cancel a wait of one's own** | Chosen. It needs no privilege and no second connection. |

**Fix.** Each commit returns a *reload ID*: the start time of the server and `pg_conf_load_time()`, or nothing without synchronous standbys. If that is new, the session commits in a loop until a `statement_timeout` of 5 to 80 ms expires.
A commit that is queued for a standby turns the cancellation into a warning from `SyncRepWaitForLSN`; anywhere else it is an error. After that warning the session commits once more, and only then returns the batch's results. After 16 tries without it, the batch fails.

**Why it is safe.**

1. The warning comes only from the wait loop, which a backend enters only if the flag is set (`syncrep.c`).
2. The flag is cleared only after a reload, which changes the reload ID of every session before its next transaction. Two IDs are only compared for equality, so no clock matters.
3. The log is replicated in order, so the last commit confirms the batch, and whatever that has read. The barrier of a new session follows the same rule.

**Cost.** One more column in the barrier's result, which was not timed. After a reload each open connection is delayed by some tens of milliseconds once, and the server logs the cancellation. The role needs PL/pgSQL, which every role has by default.
Service now stays paused until the checkpointer has applied the setting.

**A regression.** A model testing this fix found that no session opened while each commit waited 2.6 s for the standby: a new session made two commits within its 5 s. It now proves the wait first, and commits once
(`TestNewSessionMakesOneCommitThatWaitsForTheStandby`). The probe also no longer raises the count of commits that reveals a loss. On such a server, a reload still fails one batch per connection.

**Tests.** `TestNoResultBeforeCommitsWaitForTheStandby` pauses the checkpointer, for writes, reads and new sessions, and enables the setting twice.
`TestReadAfterAWriteReturnsNoUnconfirmedCommit` got one read before its scenario, since it needs the first commit of its batch to be the last. Its steps and assertions are unchanged.
The reproduction allowed 15 s for a pause that now lasts the 20 s of its sync. With 35 s it passed 3 of 3 runs, and release 0.5.0 still lost 5 of 5 commits.
