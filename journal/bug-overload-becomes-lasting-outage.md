# An overload by many clients becomes a lasting outage

State: fixed.

Found by a model testing overload, memory and scale. Nine nodes on one CPU and 1,000 clients got about three times their capacity for 30 s. In its last 15 s, 2, 0 and 10 calls/s completed, of a measured 960 to 1,497.
From 10 to 40 s later, at half of that rate, 11,628 of 11,886, 9,909 of 17,849 and 2,190 of 23,623 calls failed. The same overload from 30 clients left no failure. In the first two runs the clients' CPUs were saturated too.

**Cause.** The least windows of 1,000 clients admit seconds of work. A peer that is silent for 3 s loses its connection, and every client redials within 0.5 s.
A node runs up to 512 handshakes outside all flow control, which time out and repeat: one counted 30,000. Connections between nodes then fail too, so shards lose their leaders.

**Fix.** [A backlog is no failure, and handshakes have a bounded share](busy-peers.md). That ended the outage after the overload, but only 62 calls/s completed during it.
With the new flow control of clients and the deadlines of agents too (eaf02aa5), the script `limits/overload-becomes-lasting-outage` passed five times in succession.

**Tests.** `TestBusyNodeAnswersInputThatItHasNotRead`, `TestBusyClientCountsInputThatItHasNotRead`, `TestPausedNodeFailsAndReturnsWithoutAHandshake`,
`TestHandshakesOfNodesAndClientsWaitWithTheirPriorities` and `TestNodeComputesNoHandshakeThatItsPeerHasAbandoned`.
