# A leader panicked after an abandoned handover

State: fixed.

Found by a model testing the storage engine. After two brief pauses of its followers, a healthy leader died with "slice bounds out of range" in the delta encoder.

**Cause.** The evaluation of a batch stored patch offsets by version. Raft refused the entry during the transfer, and then abandoned the transfer.
The next proposal had the same index, so a shorter value got the same version and inherited the offset.

**Fix.** The evaluation only reads the leader's state. A proposal collects its changes of offsets, which take effect once Raft has accepted it.

**Cost.** One list element per patched write, in reused memory.

**Test.** `TestRefusedProposalLeavesNoPatchOffset`.
