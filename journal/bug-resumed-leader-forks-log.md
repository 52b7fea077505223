# The entries of a resumed leader could pass for those of its original

State: fixed.

- **Found** by a model reading the [two](bug-resumed-leader-corrupts-restarted-peers.md) earlier [fixes](bug-resumed-leader-diverges-after-demotion.md), and shown in the simulation. Replicas diverged or lost writes if the leader restarted before it reached a peer,
  lost power at the detection, or met a peer that had truncated the compared entry, or that was lagging.
- **Cause.** Raft matches entries by term and index. Only the resumed process itself compared contents, once per restarted peer.
- **Fix.** Every message on which logs are matched [carries checksums](../docs/internals/rollback-detection.md#snapshots-of-memory). They come from the log's index, so large entries need no read. A replica stores the last term that it has led, and the checksums before the start of its log.
  A restarted replica also has the leader verify the third replica's last entry.
- **Rejected.** The leader could tell a follower that shares its entries to discard them too. But its disk may be the original's, and the other entries a copy's.
- **Cost.** Up to 48 bytes of checksums per vote, snapshot chunk or append after an earlier term, and twice that per report. A restart can take one more round trip.
  If two voters conflict and neither knows its entry to be committed, the shard waits for an operator. That happened in 2 of 1,500 simulated resumes with further restarts and cuts; none lost a write.
- **Limit.** A log lacks the checksums before its start until its first truncation after an upgrade, or after a crash that leaves its engine ahead of it.
- **Tests.** Those in `logsample_test.go`, and `TestSimulationOfRollbacks`. Each of ten clauses was removed alone, and a test failed. A QEMU guest that resumed, appended and rebooted discarded its entries; 50b60f0 detected nothing (one run each).
