# A refused `node configure` changes the replica count

State: fixed.

Found by a model testing the operator's tools. `node configure --replica-count 3 --max-moves 2000` exited with 2, and every shard shrank from five replicas to three, in 3 of 3 runs.

**Cause.** The command stored the replica count as a change of its own, before the change that was refused. A controller of release 0.4.0 had the same effect: it stored `--max-moves`, and ignored `--assume-no-disk-rollback`, for which the command then exited with 2.

**Fix.** All settings are one change. A setting that 0.4.0 lacks is refused before anything is sent, if a replica of shard 0 answers with that release. If another command or a silent old node still changes the replica count, the exit code is 1.

**Tests.** `TestRefusedSettingKeepsTheReplicaCount`, which fails with the executable of 0.5.0, and `requireOldControllerStoresNoSetting` in `TestRollingUpgrade`.
The reproduction passed 5 of 6 runs. In the other, the new cluster did not start, before the command under test. Tests on the same machine were taking random ports then; that cause is not confirmed.
