# A probe counted as a connection

State: fixed.

- **Found** by a model that ran the full checks on a busy machine: `TestTwoNodesShareOneConnectionPerLane` saw 3 connections instead of 2.
- **Cause.** A node verifies a peer by a probe to that peer's address, which ends after its handshake. The probed node nevertheless registered it as a connection
  until it read the end of the stream. Meanwhile the probe counted in `ConnectionCount`, and toward the connection limit. The product was wrong, and the test is unchanged.
- **Fix.** The accepting side closes a probe after its hello. It costs nothing.
- **Tests.** `TestProbeBecomesNoConnection`. With `-race`, beside a load average of about 28 on 32 cores, the original test failed 24 of 500 runs before, and 0 of 500 after.
