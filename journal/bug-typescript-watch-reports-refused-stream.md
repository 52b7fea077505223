# A TypeScript watch reports an interruption when its stream crosses a GOAWAY

State: fixed.

Found by a model testing the fixes of watches: 5 false interruptions in 60 s, with a connection age of 2 s and no fault.

**Cause.** A server resets a stream that was sent after its GOAWAY with `REFUSED_STREAM`, and the watch treated that as any failure.
It became more frequent once [a discarded snapshot](bug-typescript-watch-goes-backward.md) opened a new stream.

**Fix.** The first refusal since the last snapshot opens another stream at once, without a report. A replaced stream [stays open meanwhile](bug-typescript-watch-silent-across-goaway.md).
Further refusals are reported and back off, so a server that refuses every stream cannot hide an outage. The cost is one round trip before the report of such a server.
A feed scan has a new connection for each stream, so it meets no GOAWAY for the connection's age.

**Test.** In `watch.test.ts`: "a watch reports only a repeated refusal of its stream".
