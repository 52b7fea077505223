# An import could not finish over large existing items

State: fixed.

- **Found by** a model testing the operator's tools. It came with the [load budget](bug-wide-read-exceeds-memory-limit.md).
- **Symptom.** On nodes of 512 MiB, nine lines that named existing items of 7 MB timed out, also with `--resume`.
- **Cause.** A batch was sized by its new content. Its conditions load the existing items, so the node refused it, and the import repeated it unchanged.
- **Fix.** A commit or read of several items that is refused as overloaded is halved.
- **Test.** `TestImportSplitsABatchWhoseExistingItemsExceedTheLoadBudget`, `TestLoaderSplitsAnOverloadedRead`.
