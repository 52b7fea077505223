# A command with outdated credentials deleted the session's token

State: fixed.

- **Found** as a lead by a model, and shown on real processes by another.
- **Symptom.** After `rotate session-token-key switch`, a `get` with a copy of the credentials from before the rotation deleted the token file of a `put`. Later commands lacked that history.
- **Cause.** A command took every token that it could not authenticate for one of a retired key.
- **Fix.** It keeps the newest 64 such files. That command itself still cannot use them.
- **Cost.** The empty files of retired keys stay, and each causes one read of the key file per command.
- **Test.** `TestNewestInvalidTokenFilesAreKept`.
