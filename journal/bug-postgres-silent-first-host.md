# A silent first host delayed every new connection

State: fixed.

Found by a model trying faults that users of similar systems have reported. Each new connection waited 5 s for the first host of the URL,
which is the timeout of a call. Commits stopped for 5 to 10 s whenever the pool renewed its connections, and `up` could not initialize the store.

New connections now start with the host of the last session. Only the first connection of a process waits.

Test: `TestSilentFirstHostIsTriedOnlyOnce` in `kv/postgres`.
