# The upgrade steps left no way back on an outside store

State: fixed.

- **Found by** a model testing upgrades.
- **Symptom.** After the new agents had run, those of 1217076 exited with "wrong store". The steps had copied only data directories, which agents lack.
- **Cause.** Agents rewrite the lease records in format 2.
- **Fix.** The steps now copy and restore the table or prefix, as they do the directories of the bundled store.
- **Rejected.** Writing format 1 at a shutdown. It would drop the write count that reveals a loss, and admit a release that ignores importHorizon.
- **Cost.** A revert loses the later commits, as on the bundled store.
- **Test.** The steps were run with 1217076 on PostgreSQL. No code changed.
