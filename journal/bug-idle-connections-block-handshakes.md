# Idle connections without credentials kept others out

State: fixed.

- **Found** by a model auditing the interfaces. 700 idle connections delayed a new connection to a node by 5 s. On a coordinator they used up the connection limit.
- **Cause.** A node's accept loop blocked at 512 handshakes of up to 5 s each. A coordinator counted all connections alike.
- **Fix.** One limiter serves both. At its limit, a new connection replaces one whose grace period has ended, and otherwise waits. On a node that period is 0.1 s before the TLS ClientHello, 1 s after it, and the handshake timeout once the certificate is verified. On a coordinator it is 0.5 s, and such connections do not count toward the limit of authenticated ones. Evicting at once was rejected: in a burst of valid peers, the accept loop outruns the handshakes, and would close them. The cost is that a valid peer that is slower than those periods must dial again while the limit is reached. A flood of new connections above about 4,000/s, or of 500 TLS handshakes per second on a node, still fills the listen backlog.
- **Tests.** `TestFullLimiterWaitsForAReleaseOrTheFirstEndOfAGracePeriod`, `TestOnlyAnonymousConnectionsAreEvicted`, `TestIdleConnectionsDoNotBlockHandshakes`.
