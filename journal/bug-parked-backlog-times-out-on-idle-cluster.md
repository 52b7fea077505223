# Calls that waited for a shard resume too slowly on slow disks

State: not reached.

- **Found by** a model testing [the window for resumed calls](bug-replay-refuses-healthy-calls.md), which probably causes it.
- **Trigger.** A shard whose syncs take over 100 ms returns after an outage, with hundreds of waiting calls.
- **Symptom.** Most of them time out, although the cluster is idle. With syncs of 120 ms and an outage of 5 s, 337 to 465 of 600 commits failed, and none before e0d0cae.
- **Cause.** By the code, `resumeGate` grows only below 20 ms of reported queueing, which one slow sync exceeds. The window stays, because without it calls that never needed the shard are refused.
- **Test.** None.
