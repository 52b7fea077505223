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

The first version destroyed a session as soon as its last call had failed. That can be a microtask inside a callback of nghttp2. Against a server that reset streams or
sent GOAWAY during uploads, Node.js 20 then aborted with a corrupt heap or looped without end, for four of eight kinds of fault. The session is now destroyed in `setImmediate`.

## Test

"a call that follows GOAWAY on an idle connection throws nothing outside it" in `clients/typescript/test/connection.test.ts`, and
"a connection is not destroyed in its caller's task".
