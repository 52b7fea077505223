# The store's fault tests skipped paths of production

State: fixed.

- **Found by** a model reading the history.
- **Symptom.** A third of the random runs had no demotion. The simulation never filled a table, and merged during a recovery, unlike production. A failed sync of the simulated disk lost nothing.
- **Cause.** Demotion was turned off after a failure (f41606f). The others were turned off for exact replay (be6b3cc, 76ab6d0).
- **Fix and tests.**
  - Every seeded run demotes, at production's number of ticks or half of it. Tests of one scripted fault in real time still default to no demotion.
  - `TestSecondIsolationBeforeAPromotionLosesNothing` has the order of faults that had failed.
  - `TestSimulationWithFullTables` has full tables, purges and production's merge order. With 30 seeds it covers all of `FlushIfFull` and `waitForRecovery`, of which `TestSimulation` covers 0% and 33%.
  - With `faultfs.Faults.LosesPagesOnSyncError`, the pages of a failed sync stay readable, also after a restart, and vanish in a power loss. The random faults include it.
    `TestPowerLossAfterFailedSyncsLosesNothing` does not finish without `rewriteUnsyncedTail`.

These tests found no bug in the store.
