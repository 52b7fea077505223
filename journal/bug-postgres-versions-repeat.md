# Versions repeated after a move by logical replication

State: fixed.

Found by a model following leads on lost data. Logical replication does not copy a sequence, so rows got versions that they had
before, and a delayed CAS could have applied.

Each new connection now compares the sequence with the versions of the leases and of the adapter's own rows, which are recent and need
no scan. A lower sequence is refused, and the error gives the `setval` statement. The check precedes the session's first write, so
retries do not advance the sequence past it. It needs `SELECT` or `USAGE` on the sequence, which the table's owner has.

Test: `TestSequenceBelowTheStoredVersionsIsRefused` in `kv/postgres`.
