# PostgreSQL releases that skip the synchronous standby after a restart were accepted

State: fixed.

- **Found by** a model comparing the adapter's assumptions with PostgreSQL's release notes.
- **Problem.** `prepareSession` assumes that the first commit on a restarted primary waits for its standby. The notes of 16.9 and 17.5 (both 2025-05-08) list a fix for a race
  just after startup, in which commits did not wait although `synchronous_standby_names` was set. Agents reconnect at that moment. So a replaced primary could confirm
  a stale read, and a failover could lose an acknowledged write. The race itself was not reproduced.
- **Fix.** `settingsSQL` refuses a release before 16.9, and 17.0 to 17.4, if `synchronous_standby_names` is set.
- **Rejected.** Waiting some seconds after the server's start makes safety depend on a clock. `CHECKPOINT`, which makes the checkpointer run, needs a privilege.
  Refusing those releases altogether would stop single servers, which have no such race.
- **Cost.** Their users need a minor upgrade first. Releases before 16 were never supported, so they get no exception for a backported fix.
- **Test.** `TestReleasesThatSkipTheStandbyAfterARestartAreRefused` failed before. It shadows `current_setting`, so that one server reports nine versions.
  On a real 17.4 with a synchronous standby, `jubilee up` served before and now exits with 2. Without the standby it serves.
