# Which errors state an outcome

## Problem

The API gave each outcome a gRPC code, and the manual said to use a new ID after `aborted`. The wrong guess was that client libraries
never produce that code. connect-node reports a reset connection as `aborted`, so adding 100 and following the manual gave 200.
A proxy can produce any code.

## Options

| Option | Result |
|---|---|
| Move final outcomes to codes that transports do not use | There is no such code behind a proxy, and correct programs would break. |
| A reply header | Many generated clients hide the headers of an error. |
| **The error detail `Rejection`** | Codes stay as they were. Every gRPC and Connect client exposes details. It is the last detail, so `details[0]` keeps its meaning. |

## Consequence

Without the detail a caller must repeat the request, so a malformed request needs it too. Connect replaces a codec's error by its own.
The codecs therefore only copy the message, and the method decompresses and decodes it. The call's reservation is then at hand, which
removed the process-wide semaphore for decoding and the worst-case charge for gzip (1,032 times the bytes received). With that charge, eight stalled
uploads of 40 KB had reserved all 256 MiB.
