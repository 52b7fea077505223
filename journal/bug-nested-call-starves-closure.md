# One nested call restarted a closure until its deadline

State: fixed.

Found by a model reading the code. After one call with a closure's context, every later read of every run followed the session's token. In a shared session, a slow closure on a busy key then never ended.
The call could belong to another session, or read a key that never changes.

**Cause.** The call set a flag, which nothing cleared.

**Fix.** A call of the same session records the newest write that it has seen. Only a run that is older than this write follows the token, and the next run is not.

**Test.** `TestNestedCallRestartsOnlyARunThatIsOlderThanItsResult` failed before, in all three cases.
