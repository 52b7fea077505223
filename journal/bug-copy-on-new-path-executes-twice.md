# A request that is repeated on another path executes twice at once

State: fixed.

Found by a model reviewing the flow control of 0.5.0, by reading. After a reconnection, a detour or a new relay, the copy of a waiting Read queued for its locks again, and that of a Prepare wrote its record again. The protocol permits both, so they cost only work.

**Cause.** The agent identified a request by its return address and its ID.

**Fix.** A Read or Prepare from another address is a copy if it has the same ID, credential, clock and body. Reports go to the latest address, and the result also to the previous one, since either path may be the dead one.

**Safety.** A second requester that joined a Read could get a state from before its own call. That needs the same 64-bit ID, which each process starts at random, and the same clock and body while the first is in progress.
The protocol already relies on random nonces and owners of that size. A client cannot obtain the reply of another credential by repeating its ID (mutation `A2.copy`).

**Remaining.** A copy that arrives after the result executes again. The queue of large Prepares still compares addresses, so it can hold both copies.

**Tests.** `TestCopyOnAnotherPathDoesNotExecute` and `TestOtherRequestWithTheSameIDGetsItsOwnReply`.
