# A node with a lossy link takes its shards back during the loss

State: fixed.

Found by a model testing with 30% loss of one node's packets, beside CPU load. The node lost its four shards by election, and took them back
repeatedly: 8 to 16 takeovers in 40 s, and 344 to 3,367 of 16,000 calls failed (3 runs).

**Cause.** A preferred replica asked to lead after 1 s as a healthy follower. Under loss, TCP alternates between stalls and such seconds, and nothing remembered the stalls.

**Fix.** Each node records the stalls of its links, from the echoed timestamps and from silence. A leader refuses a return or a move
for load until 10 s after a repeated stall. It does not refuse if all its links stall, since the fault may then be its own. Elections, and the handovers
at a shutdown, a removal or a stalled disk, are unchanged. The rule only omits voluntary handovers, so safety does not depend on it.

In 9 runs there were 4 takeovers each, and no return during the loss. No call failed in 7 of them, and 121 in one. In one, at a load average of about 260, 1,826 calls were
refused as overload, by errors that named a healthy node. That run is not explained.

**Cost.** After repeated stalls the shards return in about 10 s instead of 1 s (measured: within 12 s). A preferred replica with a constant round trip above about 300 ms gets no handover
from a leader that has a nearer follower. A lossy node still leads until a stall causes an election.

**Test.** `TestLeadershipReturnsOnlyAfterRepeatedStallsEnd`. A [later design](link-quality.md) has replaced the rule, and also moves the leaders away.
