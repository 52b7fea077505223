# IDs stayed refused beyond the time that a restore logged

State: fixed.

Found by a model testing the operator's tools. After the restore of a recent backup of format 1 with `id_retention: 1m`, an ID 5 s above `first_valid_id_time` was expired.

**Cause.** Agents took the restore's idHorizon, 11 minutes ahead, for the effect of wrong clocks, and advanced it at half speed (G7).

**Fix.** An idHorizon that a restore has set waits for the cluster time, unless it is more than 20 minutes ahead, which needs a wrong clock.

**Test.** `TestIDHorizonOfRestoreWaitsForTheClusterTime`.
