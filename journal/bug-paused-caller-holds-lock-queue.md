# A paused API caller cost one lease for each of its waiting calls

State: fixed.

Found by a model testing overload. An application with 64 reserving reads in one key's queue was paused. Each got the lock in turn and let its lease expire, so other writers waited 3 s.

**Cause.** Q7 suspects a writer that is silent between two expired leases. That writer is the coordinator, which keeps sending.

**Fix.** When the leases of two one-shot reads of a key expire in a row, the one-shot reads that waited since before the first are answered without locks. Conditions provide isolation, so that is safe.
An identifier of the caller's connection would not help: an HTTP/1.1 application has one connection for each call in progress. The original case now has 4 expired leases instead of 64.

**Cost.** The agent cannot tell callers apart, so the waiting reads of live callers lose their locks too. Their commits can fail a condition once, and must be repeated: 31 did in that case.

**Test.** `TestReservations`, "a paused caller of a live writer costs two leases".
