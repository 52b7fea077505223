# A burst on one key was refused while its status records were being written

State: fixed.

Found by a model restoring the real-time form of `TestBurstIsNotRefused`, which had once had a refusal under the race detector. That run was not reproduced, so it is only inferred that this was its cause.

**Cause.** A Prepare that has waited 0.6 s gives up its turn, and its key then refuses new calls (Q6). [A write of one shard is exempt](bug-burst-retries-without-progress.md), but the agent learned that only from the stored status record.
In a backlog of work, the Prepare can get its turn before the CAS of that record has completed.

**Fix.** The agent takes the written shards from the Begin inside the Prepare (C12). Only progress depends on that. A Begin that travels alone, as for an ID of the caller, still counts only once it is stored.

**Cost.** One comparison per embedded Begin; not measured.

**Tests.** `TestSingleShardWriteWithAnEmbeddedBeginKeepsItsTurn` fails without the fix. `TestBurstIsNotRefusedInRealTime` is the former test.
