# A continuous backup kept copying a replaced cluster

State: fixed.

Found by a model that followed the runbook of 0.5.0. After `cluster.yaml` was replaced by that of a restored cluster, the backup added points of the old one, and reported health: 3 of 3 runs.

**Cause.** Applications follow that file, but the command read it once.

**Fix.** Every process of a continuous backup watches the file as clients do, and exits with code 2 when it names another cluster. It cannot follow, since the new cluster needs its own directory and feed.
A host whose file is not replaced cannot know of the switch, so the runbook names the backup.

**Cost.** One poll of a small file.

**Test.** `TestContinuousBackupEndsWhenItsConfigurationNamesAnotherCluster`.
