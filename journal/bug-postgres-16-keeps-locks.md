# A paused agent kept its row locks before PostgreSQL 17

State: fixed.

A model found it among the manual's limits. An agent that paused while it sent a batch left a transaction open, and only
`transaction_timeout`, new in 17, ends one that waits in the middle of a message. Its successor could not write those rows.

Every second, each agent now terminates the sessions that run a statement of this adapter, wait for their client, are older than 5 s,
and block another session. A role may terminate its own sessions, so this needs no privilege. A commit that waits for a standby is not
selected. Refusing the older releases would have stopped working clusters.

**Cost:** a live write that needs more than 5 s to arrive is ended and repeated if another agent waits for one of its rows.

Tests: `TestSuccessorTerminatesTheSessionOfAnUnresponsiveAgent` in `kv/postgres`. That package's tests also passed on PostgreSQL 16.14.
