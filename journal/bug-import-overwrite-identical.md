# `import --on-conflict overwrite` rewrote identical items

State: fixed.

- **Found by** a model testing the backup tools.
- **Symptom.** 100 of 100 identical items got a new version, which failed the application's conditions.
- **Cause.** That policy neither required a key to be absent nor read it.
- **Fix.** It does both, and drops the condition only for an item that it has read with different content. A batch with an existing key costs a failed commit and a read more.
- **Tests.** `TestOverwriteLeavesIdenticalItemsUnchanged`.
