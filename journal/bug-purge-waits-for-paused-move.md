# A purge never ended beside a paused move

State: fixed.

- **Found by** a model testing the operator's tools.
- **Symptom.** A move was paused while its target was empty, and the leader had never truncated its log. `node purge` timed out, and 12 of 12 deleted values stayed in the log.
- **Cause.** The empty follower counted as one that catches up from index 0 of the log, although it waits for a snapshot.
- **Fix.** A follower without entries never holds the log, as was already so after the first truncation. On real processes the purge then succeeded in both runs, and left no value.
- **Cost.** An empty follower of a new shard can need a snapshot where the log would have served.
- **Test.** `TestPurgeEndsBesideTheEmptyTargetOfAPausedMove`.
