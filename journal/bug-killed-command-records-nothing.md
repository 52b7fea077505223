# The command after a killed one did not depend on its commit

State: fixed.

Found by a model reading the manual's caveats. If `jubilee delete` was killed during its commit, the next `put` of the same user passed, although the removal could be missing or commit later.

**Cause.** A command stored its unknown commit only when it ended.

**Fix.** Before the first message, a command creates a file with the ID in its session directory, and holds `flock` on it. It removes the file after it has saved its session.
A later command renames each unlocked file to that of an unknown commit. It never waits for a lock, so a suspended command blocks nobody, and a running one is not aborted.
The library reports a generated ID through a hook. Generating it in the command would make it a caller's ID, and turn exit code 1 into 3 for many timeouts.

**Limits.** A command that is killed before it has an ID has sent no write, and equals one that never started. The files are not synced, so a power loss can drop them.

**Cost.** One file creation, lock, rename and removal per command, and one context lookup per one-shot commit of the library. Neither was timed.

**Tests.** `TestPostFailsAfterARemovalThatWasKilledOrTimedOutElsewhere` kills a real command. `TestOnlyTheCommitOfAKilledCommandBecomesUnknown` covers the running and finished ones.
