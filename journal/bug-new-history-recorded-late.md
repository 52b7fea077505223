# The placement table recorded a new history up to 25 s late

State: fixed.

- **Found by** a model looking for tests that fail rarely. The undo tests of `internal/server/node` took either about 20 s or about 40 s.
- **Symptom.** After a second bootstrap or `accept-loss`, those tests wait up to 30 s until the table has the new histories, and often needed most of that. Until then, an undo with that table is refused.
- **Cause.** Only a shard's leader reports its history, and it did so only in the reply to a probe. After a probe that preceded the election, the next was due in 15 to 25 s.
- **Fix.** A leader whose history the table lacks also sends its report each second to the replicas of shard 0. The controller handles it as the reply to a probe, so only its timing is new. Other nodes send nothing.
- **Test.** `TestLeaderReportsANewHistoryWithoutAProbe` failed in 6 of 6 runs without the fix. The undo tests are unchanged.

| The wait in the undo tests, on a busy host | Before | After |
|---|---|---|
| Longer than 15 s | 12 of 66 | 0 of 143 |
| Longest | 23.3 s | 1.8 s |

No run reached the limit of 30 s.
