# Backends accumulated while the disk of PostgreSQL stalled

State: fixed.

Found by a model testing the connectors to outside stores. Three agents had 90 backends after 80 s. A backend in a commit outlives its
connection, and each replacement began with another commit.

The check that holds new sessions back looked only for waits for a standby. It now covers every write or commit of the adapter that has
waited for 3 s for anything but its client. The same run then had at most 34 backends.

Test: `TestNoSessionStartsWhileACommitIsStalled` in `kv/postgres`.
