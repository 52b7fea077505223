# A connection attempt kept the process alive

State: fixed.

Found by a model testing the TypeScript client under faults.

## Symptom

If a coordinator's host dropped SYN packets, the process outlived `close()` by 133 s. A stalled TLS handshake kept an idle client's process alive.

## Cause

`Http2Session.destroy` ends a socket only once it has connected, and nothing ended an attempt that no call waited for.

## Fix

The client creates the socket, and destroys it on `close()`, or 1.5 s after its last call if it has not connected. Only the timers of calls keep the process alive.

## Test

"a connection that is never established lets a process exit" in `clients/typescript/test/connection.test.ts`. It stalls the TLS handshake; dropped SYN packets were checked with real processes.
