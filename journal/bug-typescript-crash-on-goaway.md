# A coordinator's restart ended the application's process

State: fixed.

Found by a model testing the TypeScript client under faults.

## Symptom

A call in the turn of the event loop that read a GOAWAY ended Node.js with `Unhandled 'error' event`.

## Cause

connect-node's `Http2SessionManager` destroys an idle session with an error, and removes its only `error` listener at the next request, before that error is emitted.

## Fix

The client has its own session manager, for one socket. The `error` listeners of the socket, the session and each stream are never removed. A connection whose
session has ended is replaced as a whole.

## Test

"a call that follows GOAWAY on an idle connection throws nothing outside it" in `clients/typescript/test/connection.test.ts`.
