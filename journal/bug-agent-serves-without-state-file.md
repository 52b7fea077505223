# An agent served without its state file

State: fixed.

- **Found** by a model in a review of 0.4.0. With an unwritable `--state-dir`, agents logged a warning. PostgreSQL was restored while none ran, and they then listed a removed member:
  2 of 2 runs in the review, and 1 of 1 here. The default is the directory of `cluster.yaml`, which is often read-only.
- **Cause.** Errors were ignored until the first successful write, so that the systemd unit of 1217076 kept working. An unreadable file was overwritten.
- **Fix.** The start fails, with exit code 2, unless the file is absent or readable, and can then be rewritten. Every later failure suspends the service until a write succeeds.
- **Argument.** An agent uses the results of a batch of writes only after its count is synced, and every start loads all synced counts or fails. So only the file's deletion or replacement removes that evidence.
- **What counts as readable.** The first line is written by a rename, and one line at a time is appended. So a crash can damage only a last line after the first, whose batch was never acknowledged. Only that is skipped.
  The file of another cluster is refused too: two clusters with one directory would erase each other's evidence.
- **Not chosen.** Refusing an absent file would need an installation step for each agent and each replaced host. Exiting on a later failure would turn a briefly full disk into an outage that systemd does not end.
  The first write follows the binding of the address, since a second process of the node would otherwise overwrite the file of the first.
- **Tests.** `TestAgentWithoutAUsableStateFileDoesNotStart` failed before the fix: the agent acquired leases. See also `TestOnlyAMissingFileOrATornLastLineIsTolerated`,
  `TestAgentThatHasNeverWrittenItsStateFileServesNothing`, `FuzzDecodeState`, and the mutations `lease.refuseUnreadableFile` and `lease.refuseUnwritableFile`.
- **Changed tests.** `TestRollbackWhileNoAgentRunsIsReportedOnce` no longer starts on a corrupt and a foreign file. `TestCountsOfAWriterWithoutAStateFileOutliveCrashesOfTheirReceivers` deletes the writer's file instead of making it unwritable.
