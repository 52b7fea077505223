# Clients waited for a holder without a store after the takeover

State: fixed.

- **Found** by a model testing outside stores. The lease of a holder that had lost PostgreSQL moved after 1 s, but reads took 4 s.
- **Cause.** The holder kept its agent for 3 s after its last renewal, although reports had told it of a later term.
- **Fix.** Once it knows of a later term, it cancels a pending poll, and stops its agent after a failed one. A holder without a successor waits as before. This has no cost.
- **Result.** On real processes, the slowest read took 4.2 s before and 1.2 s after if connections were refused, and 3.7 and 1.4 s if they stalled.
- **Tests.** `TestHolderWithoutAStoreStopsItsAgentWhenItHearsOfItsSuccessor`, and the mutations `lease.stopSuperseded` and `lease.cancelSuperseded`.
  The test replaces a case of `TestHolderWithoutRepliesFromTheStoreWaitsLongerOnlyIfItHasNoSuccessor` that required the wait of 3 s.
