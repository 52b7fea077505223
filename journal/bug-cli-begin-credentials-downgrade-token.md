# A command replaced a token of the new key by one of the retired key

State: fixed.

- **Found** by a model testing [the fix for outdated credentials](bug-cli-outdated-credentials-delete-tokens.md) on real processes.
- **Symptom.** After a key rotation, a `get` used a copy of the credentials from between `begin` and `switch`. Later commands lacked the session's history, and read an old value from old copies of all disks.
- **Cause.** Such credentials accept the new key but sign with the old one, and a command removed every token file that it had merged.
- **Fix.** It keeps the files of a key that its credentials have not switched to. A command with later credentials replaces them.
- **Cost.** Each command reads the key files once more.
- **Test.** `TestTokenOfTheNextKeyIsKeptUntilTheSwitch`.
