# Closures that only shared a role check were serialized

State: fixed.

Found by a model testing overload. Each closure read the manager's field and rewrote its own member's field of one list. About 330 committed per second, and 82% were refused.

**Cause.** Three decisions were made by key instead of by name. An update of any name made a first run lock the manager's field exclusively. Any update then counted as a use of that lock, so
the locking never stopped. A restarted closure locked every selection of a written key exclusively.

**Fix.** A name is contended only if another transaction writes it. A lock of names counts as used only if its holder writes one that its successors read.
A restarted closure locks exclusively the names that it wrote or found changed. All 23,697 closures of the original case commit, at 2,000 per second.

**Cost.** A selection of both written and unwritten names is shared in the second run, so a closure can need a third.

**Test.** `TestRoleCheckDoesNotSerializeClosures`.
