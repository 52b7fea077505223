# Lost messages raised a client's timeout until calls failed

State: fixed.

Found by a model measuring [updates under faults](bug-hot-update-under-faults.md). With a drop probability of 0.1 at every node, 5 to 7 of 50 uncontended puts timed out after 5 s.

**Cause.** A request's latency counts from its first copy. After a loss that is a whole timeout, which more than doubled the next one, up to 4 s.

**Fix.** A result that follows a retransmission within a few median latencies is no sample. It still moves the median, so a node that has become slow is soon measured again.
On real processes none of 50 puts failed, and their mean fell from 0.95 s to 0.19 s.

**Cost.** A few samples of a node that suddenly becomes slow are ignored.

**Test.** `TestLostMessagesDoNotInflateTheTimeout`.
