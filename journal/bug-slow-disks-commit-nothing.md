# Slow disks stopped all commits

State: fixed.

Found by a model testing under stress. With syncs of 1 s on all nodes, none of 181 calls committed, and the errors named a conflict.

Guards, the commit window, the orphan timeout and the agent's request timeout were fixed, so each attempt expired before its writes had ended.

An agent now adds four times the measured duration of a write, minus 400 ms, to each of them and to the ceiling. It measures the writes of the shard record, and takes the shorter of the last two.
Safety depends on none of these durations: a guard is granted only below the stored ceiling (O2), and an abort races with the commit on one record (G1).

With syncs of 1 s, 204 of 228 calls then committed, and all of those in the last 10 s of 40. A commit takes four to six syncs, so its timeout must allow for that.

**Cost:** with writes above 100 ms, a crashed client blocks its keys for up to 8 s longer, and a takeover advances the clocks further.
An agent measures only its own shard, so a fast shard still outwaits a slow one only in later attempts, whose timeouts double.

Test: `TestLightLoadOfManyClientsResumesOnSlowerDisks` in `internal/client/writerhost`. Without this change, 29% of its calls failed at 500 ms.
