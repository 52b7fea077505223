# A refused `restore --discard-writes` abandons the old volumes

State: fixed. No release has the flag.

Found by a model testing a restore into erased nodes. The backup lacked a file, so the command exited with 2. The old data directories were put back, and no shard served.

**Cause.** The command started the shards, and so a new history, before it checked its flags and the backup's files.

**Fix.** It starts them after those checks, while it holds the restore point. Damage inside a file is still found only when its block is read; `verify-backup` finds it beforehand.

The same tester found that the procedure is refused after a `node add`, until that node's certificate is deleted. That refusal protects the node's data, and the runbook now has the step.

**Test.** `TestRefusedRestoreStartsNoShard`.
