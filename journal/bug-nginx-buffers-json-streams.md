# Streams fail through nginx, and with the keepalive of grpc-js

State: fixed.

Found by a model testing outside systems. Over HTTP/JSON through nginx with only `proxy_pass`, 0 of 4 snapshots and 0 of 3 transactions arrived in 20 s, in 3 of 3 runs. `proxy_buffering off` avoids that.
With @grpc/grpc-js 1.14.7 and keepalive pings, `Watch` and `Execute` ended with "Connection dropped" at the connection's maximum age, in 3 of 3 runs. Without pings they did not.

**Cause.** The replies lacked `X-Accel-Buffering: no`. After a GOAWAY, Node.js refuses to send a ping, and grpc-js then ends all calls of the connection.

**Fix.** The replies of `Watch` and `ScanChanges` have that header. A connection does not expire while grpc-js, known by its `User-Agent`, has a stream open on it, unless no node answers the coordinator.
Waiting for the peer's first ping to recognize a keepalive would not work: that can come minutes after the GOAWAY.

**Cost.** A load balancer moves such a connection only when it has no stream. A unary call of grpc-js can still be in progress at the first ping after a GOAWAY.

**Tests.** `TestWatchServesPlainJSONAsLines`, `TestExpiryPolicyPreventsGoAwayUnlessItIsUrgent`, `TestReproduction/outside/nginx-buffers-json-streams` and `TestReproduction/outside/grpc-js-keepalive-drops-streams`.
