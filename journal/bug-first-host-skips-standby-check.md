# An unrelated first host disabled the refusal of asynchronous standbys

State: fixed.

Found by a model reading the PostgreSQL adapter. The URL lists a reinstalled, empty server, and then a primary with an asynchronous
standby. An agent accepted that primary, whose failover loses acknowledged writes.

**Cause.** The check runs until it has passed once. The empty server passed it, and was only then left because it lacks the table.

**Fix.** The check runs until a host has passed every check and committed a write.

**Cost.** None.

Test: `TestReinstalledFirstHostIsPassedOver` in `kv/postgres`.
