# An empty PostgreSQL on the first host kept agents from the primary

State: fixed.

Found by a model testing the connectors to outside stores. After a failover, the first host was reinstalled. Agents chose it as a writable
primary, missed the table only afterwards, and tried no other host.

The session's first statements are now part of the choice of the host. pgx stops at a host that lacks the role or the database, so after
such a refusal each host is tried first in turn. The error stands only if none is usable.

Test: `TestReinstalledFirstHostIsPassedOver` in `kv/postgres`.
