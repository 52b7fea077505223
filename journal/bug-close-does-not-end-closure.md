# `Close` does not end a running closure

State: open.

Found by a model testing clients, credentials and connectors. A closure waited on its context while its client was closed. The call ended only at its deadline, after 10 s, and not with `ErrClosed`, in 3 of 3 runs. A closure that reads gets `ErrClosed` at once.

**Suspected cause.** The closure's context derives only from the caller's (`transaction.go`).

No fix has been tried yet. Idea: cancel it from `Close`.

**Test.** `TestReproduction/connectors/close-does-not-end-closure` is expected to fail.
The figures above are of 0.5.0. The script showed the fault on 0.5.1 too.
