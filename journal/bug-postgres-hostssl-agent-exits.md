# Agents exited if they started while the primary was down

State: fixed.

Found by a model testing the connectors to outside stores. With a `hostssl` rule, agents that found only the standby exited with code 2.

The adapter refused the standby over TLS. With `sslmode=prefer`, pgx tried it again in plain text, and the rejection of that attempt
was taken for a wrong configuration. Now the attempts that passed authentication decide, each classified by itself.

Test: `TestRejectedPlainTextAttemptDoesNotHideTheCause` in `kv/postgres`.
