# One `commit` call of the TypeScript client applied twice

State: fixed.

- **Found by** a model testing the clients.
- **Symptom.** A commit's reply was lost, and its ID expired before the retry. The call succeeded, and a transfer of 100 moved 200. That happened in 4 of 4 runs in which the
  application's monotonic clock stopped for longer than `id_retention`, and in 3 of 3 with a restore of a format 1 backup during the call.
- **Cause.** The client replaced an ID that it took to have expired before its first attempt. That proof needed a monotonic clock that never stops, and an ID horizon that advances no faster.
- **Fix.** A call has one ID, so it commits at most once with any clocks. Replacing only IDs without an unanswered attempt would not suffice, since a proxy can repeat a request unseen.
  To keep new IDs valid, the client fetches the cluster's time again when its wall and monotonic clocks diverge by 1 s, and after an `out_of_range`.
  The Go library replaces an ID only if no request that can commit it has been sent, which needs no clock.
- **Cost.** If both clocks of the host stop for longer than `id_retention`, the first commits afterwards end unknown, and their sessions need a waiver.
- **Tests.** "a committed ID that expires before ... repeats it is not replaced" and "an ID has the cluster's time after a suspension of 30 s" in `clients/typescript/test/outcome.test.ts`.
