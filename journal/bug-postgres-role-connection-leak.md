# Backends accumulated under a login role that sets another

State: fixed.

Found by a model testing the connectors to outside stores. With `ALTER ROLE ... SET role` and the synchronous standby down, three agents had
87 backends after a minute.

The check for waiting commits compared the login role in `pg_stat_activity` with `current_user`, from whom those sessions' details are
also hidden. It now runs as the session user.

Test: `TestWaitingCommitsAreDetectedUnderAnotherRole` in `kv/postgres`.
