# A relaxed read returned a write that the PostgreSQL standby lacked

State: fixed.

Found by a model reading the adapter, and shown on a real primary and standby. PostgreSQL shows a commit whose wait for the standby was canceled. `GetRelaxed` returned it, against its contract.
An agent could so load a COMMITTED status record, and report it, before a failover lost it.

**Cause.** Only linearizable reads ended with a commit that the standby acknowledges.

**Fix.** Relaxed reads do too. The log is replicated in order, so that covers all that they saw. Relaxed scans stay unconfirmed: agents use them only to find garbage, which they delete by its version.

**Cost.** With synchronous standbys, loading a key takes a replicated commit, which concurrent loads share.

**Test.** `TestCanceledWaitForTheStandbyIsNoAcknowledgment`.
