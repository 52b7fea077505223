# A retained ID stays committed although its writes are lost

State: fixed.

- **Found** by a model testing [rule G13](bug-undo-loses-writes-before-mistake.md), which introduced it. A shard lost all three disks just after 30 commits, and `node bootstrap` started it empty.
  Long after `id_retention`, 13 to 19 of their IDs still settled as committed, in 3 of 3 runs. A retry succeeded without writing, and a commit that depended on such an ID was applied.
  A `restore` of an earlier backup into that cluster did not expire them. Nothing applies twice, and a restore into a new cluster expires all of them.
- **Cause.** A committed ID expires only by the deletion of its status record, which G13 prevents. Before that rule, these answers ended after `id_retention`.
- **Rejected fix.** Answer clients with "expired" for a retained record below idHorizon. Agents must still get COMMITTED, and a writer must not resolve versions by that answer, or an undo loses writes again.
- **Fix.** The [removal of `node undo` and G13](remove-undo.md). Such an ID settles as committed for at most `id_retention`, as after any accepted loss.
- **Test.** `TestRetryOfRetainedIDExpiresAfterIDRetention`, with a range as 8b23ec4e stored it.
