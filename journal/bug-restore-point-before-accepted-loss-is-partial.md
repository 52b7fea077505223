# The last point before an accepted loss had partial transactions

State: fixed.

Found by a model testing the operator's tools of 0.5.0. Seconds after `accept-loss`, the backup published a point from before the loss, with one key of a two-key transaction: 4 of 5 runs.

**Cause.** The lost shard's pages had been copied with the commit. The other shard waited for the outcome, learned an abort from the new history, and omitted its part. Each page was compared only with its own shard's history ID.

**Fix.** Rule B10. A shard can learn such an abort only once the new history exists, and history IDs never return. So if every shard still has the mark's ID after all logs exist, no log depends on a later history.
The leader probes, and not each process after its log, which would multiply the probes by the number of processes and leave those of 0.5.0 unchecked.

**Cost.** A point needs every shard once more after its logs. Complete intervals that had no point yet when the loss was accepted get none.

**Tests.** `TestLossBeforeThePublicationOfAPointIsAGap`, and the mutation `B10.history`.
