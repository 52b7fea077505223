# A dump of a halted store hid a later rollback

State: fixed.

Found by a model reading the lease code, and shown on real processes. A dump was taken while agents reported a loss. The loss was accepted, a member was removed, and the dump was restored.
An agent that had been down started first. The others then joined without an alarm, and the member was back.

**Cause.** Acquiring a halted lease started a new history, which exempts the store from all saved positions. Each restore of the dump did so again.

**Fix.** The history's ID is chosen when the lease is marked, and the acquisition keeps it. A node saves the highest ID that it knows with its positions, so the dump has none above it.

**Cost.** None.

**Test.** `TestCopyOfAHaltedStoreDoesNotHideARollback`.
