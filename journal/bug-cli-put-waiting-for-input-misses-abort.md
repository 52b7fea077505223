# A command that waited for its input committed after its session's removal was aborted

State: fixed.

- **Found by** a model testing the command line.
- **Symptom.** A removal exited with 3, and a `put` began to read a pipe. A third command aborted the removal and reported it. The `put` then committed, so the removed user could read the card.
- **Cause.** The command listed the session's unknown commits only after it had read its input and connected. The third command had removed that file by then.
- **Fix.** A command lists the files before each wait too, and takes the union.
- **Cost.** A command that waits for longer than the ID retention fails for an unknown commit from before its start, even if another command has settled it since. Its repetition works.
- **Test.** `TestCommandThatWaitsForInputRemembersAnUnknownCommit`.
