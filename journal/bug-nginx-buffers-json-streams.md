# Streams fail through nginx, and with the keepalive of grpc-js

State: open.

Found by a model testing outside systems. Over HTTP/JSON through nginx with only `proxy_pass`, 0 of 4 snapshots and 0 of 3 transactions arrived in 20 s, in 3 of 3 runs. `proxy_buffering off` avoids that.
With @grpc/grpc-js 1.14.7 and keepalive pings, `Watch` and `Execute` ended with "Connection dropped" at the connection's maximum age, in 3 of 3 runs. Without pings they did not.

**Suspected cause.** The replies lack `X-Accel-Buffering: no`. After a GOAWAY, Node.js refuses to send a ping, which grpc-js probably takes for a dead connection.

No fix has been tried yet. Idea: set that header. None is known for grpc-js.

**Tests.** `TestReproduction/outside/nginx-buffers-json-streams` and `TestReproduction/outside/grpc-js-keepalive-drops-streams` are expected to fail.
The figures above are of 0.5.0. In one run of 0.5.1, both showed their fault, but nginx passed the three transactions of the feed.
