# Overlapping commands erased the command line's session

State: fixed.

- **Found by** a model testing session tokens on real processes.
- **Symptom.** After some rounds of four parallel `get` commands, the session directory had no token. After a return to old disks, `get` then returned the value from before the session's own `put`.
- **Cause.** A file's name was its token, and a read can end with a token that it has loaded. Two commands loaded Ta and Tb. One kept Ta and removed Tb, and the other did the reverse.
- **Fix.** Each name starts with a random nonce, so none is created twice. A command always creates a file for its token, and then removes the token files that it has loaded. Names without a nonce still load.
- **Safety.** Only a command that has merged a file removes it, after it has created a later file with that history. By induction on the creation time, some file always has it.
  A listing must also be atomic, so it uses one system call for up to about 6,000 files. `os.ReadDir` needs one per 50, and could miss a file and its replacement.
- **Bound.** The files that outlast a command are those of commands that overlapped it.
- **Elsewhere.** [Unknown commits](bug-cli-retry-after-waive-not-recorded.md) had the same race. A command that verified nothing also cut more than 8 tokens to 8. If its token has the maximum size, it now stores the loaded ones too, up to 64 files.
- **Cost.** A command whose token is unchanged creates and removes one file. Earlier programs ignore the new files, so they do not share the session.
- **Tests.** `TestNoInterleavingOfCommandsLosesSessionState`, `TestFilesWithoutANonceAreLoadedAndReplaced` and `TestTokenOfTheMaximumSizeKeepsTheLoadedElements`.
