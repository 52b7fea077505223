# `Close` did not end a running closure

State: fixed.

Found by a model testing clients, credentials and connectors. A closure waited on its context while its client was closed. The call ended only at its deadline, after 10 s, and not with `ErrClosed`, in 3 of 3 runs.

**Cause.** The closure's context derived only from the caller's.

**Fix.** `Close` cancels it, after it has ended the operations in progress, so those still report `ErrClosed` themselves. A closure's error that comes from this cancellation also matches `ErrClosed`.

**Cost.** One context and one `context.AfterFunc` per closure. The context now always ends with the call, also if the caller's has a deadline.

**Tests.** `TestCloseEndsAClosureThatWaitsOnItsContext` and `TestReproduction/connectors/close-does-not-end-closure`.
