# SIGTERM cut off a reply that was still in the socket

State: fixed.

- **Found** by a model testing the clients: 3 of 5 replies of 4 MB over a link of 10 Mbit/s.
- **Cause.** The socket closed 0.5 s after the last write. The peer's next WINDOW_UPDATE then caused a reset, which discarded the unsent data.
- **Fix.** A connection discards input until the peer closes it, or [a slow link would have carried its replies](bug-idle-connection-delays-shutdown.md). The cost is that a peer that stops after a large reply delays the exit up to `--shutdown-timeout`.
- **Tests.** `TestShutdownWaitsForAPeerThatIsReadingItsReply`.
