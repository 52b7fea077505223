# A promoted PostgreSQL primary could replicate asynchronously

State: fixed.

- **Found by** a model reading the PostgreSQL adapter.
- **Problem.** Standbys were checked only on an agent's first connection, so that attaching a backup tool could not stop the service. A promoted standby often has an empty
  `synchronous_standby_names`. Running agents kept using it after a new standby had attached, and a second failover could lose acknowledged writes.
- **Fix.** The check runs with the other settings: on each connection, and every second. New connections alone would not suffice, since the standby attaches after the agents.

| State during a failover | Result | Reason |
|---|---|---|
| No standby is connected | Serves | It equals a single server. A pair must survive the loss of its primary. |
| A backup tool, or a standby that is catching up | Serves | Neither is a candidate for promotion, and catching up can take hours. |
| A standby streams asynchronously | Pauses | It looks ready for promotion, but can lack commits. |
| `synchronous_standby_names` is set | Resumes without a restart | |

- **Rejected.** Requiring synchronous standbys forever once they were seen stops a pair at its first failover, and an agent would forget it at a restart.
- **Cost.** One query per agent and second. PostgreSQL shows the state of replication only to `pg_read_all_stats`. Without that role, every physical replication
  client counts as a standby, except under the default names of `pg_basebackup`, `pg_receivewal` and Barman.
- **Limit.** Commits continue for about a second after the standby begins to stream. Promoting a standby before it is synchronous can still lose writes.
- **Tests.** `TestPromotedPrimaryIsRefusedWhileItsStandbyIsAsynchronous` and `TestReplicationClientThatReplaysNoLogIsAccepted` failed before.
  With three agents on PostgreSQL 18, a commit took 0.2 s after the promotion, failed while the new standby was asynchronous, and took 0.6 s after the setting (one run).
