# A fast clock at the start of a history stops the collection of status records

State: fixed.

- **Found** by a model testing [rule G13](bug-undo-loses-writes-before-mistake.md), which introduced it. One of three nodes had a clock that was a day ahead during `node bootstrap` or `accept-loss`.
  Later commits kept their status records, also after the clock was corrected. That costs disk space and scans. No answer about data was wrong.
- **Cause.** A retained range ended at the later of the cluster time and the node's own estimate.
- **Partial fix.** It ends at the cluster time if there is one. The argument of G13 compares an ID's time with that of the takeover, and the agents judge IDs by the cluster time.
- **Result.** On real processes, with one run per command, 178 and 600 of 600 records remained before the fix, and none after it.
- **What that left.** A leader without a cluster time uses its own estimate, and a majority of fast clocks moves the cluster time. No command removes a range.
  A fix must lower a stored range, without letting a slow cluster time release records that an undo needs.
- **Fix.** The [removal of `node undo` and G13](remove-undo.md). Agents add no range, and ignore the stored ones.
- **Test.** `TestStoredRetainedRangeDoesNotStopStatusCollection` stores a range without an end.
