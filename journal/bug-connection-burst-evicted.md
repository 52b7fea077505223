# A burst of valid connections was reset

State: fixed.

- **Found** by a model testing the earlier fixes. Of 1,500 TLS connections from one Node.js process, 250 were closed.
- **Cause.** That process needed seconds for its handshakes, and the [limit on anonymous connections](bug-idle-connections-block-handshakes.md) was below the limit on calls.
- **Fix.** The limit is 8,192, as for calls, or a quarter of the limit on open files. The cost is up to four times the memory for such connections.
- **Tests.** `TestBurstOfSlowValidConnectionsIsServed`.
