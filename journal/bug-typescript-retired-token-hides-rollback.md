# A token with a retired key hides a rollback

State: not reached.

- **Found by** a model testing [merged tokens](bug-merged-token-misses-rollback.md).
- **Trigger.** A TypeScript session merges several tokens, one of them with a retired key, after all disks have returned to old copies.
- **Symptom.** It can read old data, although another of the tokens reveals the rollback. That happened in both cases of one run. The control was not run.
- **Cause.** By the code, the client retries with only the newest token after an invalid one.
- **Test.** None.
