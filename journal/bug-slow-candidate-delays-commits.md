# One slow candidate delays the commits of other agents

State: open after an attempt.

- **Found** by a model testing outside stores.
- **Symptom.** An agent that holds no lease is paused for 150 ms again and again. The median commit rose from about 20 ms to between 152 and 297 ms. One long pause costs 0.2 s once.
- **Cause.** Each batch of writes waits up to 0.2 s for the other candidates to confirm [its count](bug-outside-store-rollback-undetected.md#counts-at-the-other-candidates).
- **Attempt.** With a timeout of 25 ms the median was 23 and 24 ms. But a candidate that is further away or briefly busy then counts as late, and batches are acknowledged before it has their counts.
  That widens the case in which a lost write is served, so it was not kept.
- **Test.** `TestOneSlowCandidateDoesNotDelayEveryBatch` is expected to fail.
