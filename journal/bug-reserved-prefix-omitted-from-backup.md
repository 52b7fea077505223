# Backups omitted items under the reserved prefix

State: fixed.

- **Found by** a model testing the backup tools.
- **Symptom.** `Commit` accepted a key under `\x00jubilee/progress/`, and `backup` and `export` left it out without a message.
- **Cause.** The scan dropped every key with the prefix of the progress items.
- **Fix.** It drops only an item with the exact key and content of a progress item, and `import` refuses only such a line. Refusing the prefix
  in `Commit` would not have saved the items that are already stored.
- **Tests.** `TestApplicationItemsUnderProgressPrefixAreCopied`.
