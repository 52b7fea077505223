# A caller without the API token took 200 MiB per connection

State: fixed.

- **Found** by a model testing the clients. Health checks without bodies, 16,000 on each of 8 HTTP/2 connections, raised a coordinator from 57 to 1,642 MiB.
- **Cause.** Health checks, and the replies 401 and 404, ran outside every budget, and each connection allowed 16,384 handlers.
- **Fix.** The HTTP server checks the token before it selects a handler. All requests without a valid one share 256 handlers. Each connection has one more of its own, because a shared limit alone would let one caller fail the health checks of a load balancer. A connection without a valid request so far queues 16 KiB of output instead of 1 MiB, and [the number of such connections is bounded](bug-idle-connections-block-handshakes.md). The cost is a second comparison of the token for each request.
- **Tests.** `TestAnonymousStreamsAreBoundedAndExcludeNoOtherCaller`.
- **Rerun.** The original case peaks at 75 MiB.
