# A continuous backup reported points that could not be restored

State: fixed.

Found by two models testing 0.5.0. A lifecycle rule deleted `continuous.json`, the only object that gets older than the retention, and no point was readable any more: 4 of 4 runs.
A volume was unmounted for 6 s, and all later points lacked logs: 12 of 14 runs. In both cases the process logged complete points, and reported an age under 1 s.

**Cause.** The processes read the manifest once, and the leader kept its base in memory. An empty mount point looked like an empty backup.

| Question | Option | Assessment |
|---|---|---|
| A lost manifest | Store it again from memory | It can expire while no process runs, as after the disaster. |
| | **A copy in each base** | Readers fall back to it, and a writer stores the manifest again. |
| An unmounted volume | Do not create the root | The root may be the mount point, and reads would still report absence. |
| | **Require the manifest for each creation and each absence** | One rule for all tasks. |
| Lost files | Open the whole point each time | Up to 4,320 intervals, with three requests per log, every 20 s. |
| | **The newest files, and 16 older ones in turn** | A pass over a day's intervals takes about 100 minutes. |

**Fix.** Rule B9. The leader closes a damaged base with an object, since it reloads its state after every error, and a later check may select other files. The reported age then exceeds the alert's limit until a new base is complete.
The check finds missing, foreign and truncated files. A changed byte within a file is found only by reading it, as `verify-backup` does.
A process that starts without the mark of the latest point still exits with code 2.

**Cost.** By the code, for each point 17 listings, three requests per log of those intervals, and the first block of 16 shard files. Each created object and each empty poll also reads the manifest.

**Tests.** `TestDamageOfTheLatestPointStartsANewBase`, `TestBackupOutlastsTheDeletionOfItsManifest`, `TestBackupWaitsWhileItsVolumeIsUnmounted`, `TestBackupEndsWhenItsLocationHoldsAnotherBackup`, and the mutations `B9.*`.
