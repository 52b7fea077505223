# The undo could not be completed if replica sets overlapped

State: fixed.

- **Found** by a model testing recovery with 4, 5 and 7 nodes. The procedure emptied each survivor of a mistaken `accept-loss`, and waited for three voters, of which some were stopped. Skipping the wait lost writes of other shards.
- **Cause.** `accept-loss` selects its shards itself, so all nodes had to run, and none with data of the mistaken history.
- **Fix.** [`node undo`](bug-undone-history-returns.md) needs only the given-up nodes. The survivors start afterwards with their disks, and replace only the replicas of the listed shards.
- **Cost.** Other shards can be unavailable while those nodes are stopped. Each survivor makes a `retained-N`.
- **Test.** `TestUndoNeedsNoErasureOfTheSurvivor`.
