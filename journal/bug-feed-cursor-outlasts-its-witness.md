# Some feed cursors survive a return to old copies of all disks

State: open. It needs faults outside the fault model.

Found by a model while it gave cursors [a witness](bug-feed-cursor-survives-rollback.md). A cursor from the abandoned history is accepted, once the clocks have passed it, in three cases. Its consumer keeps lost transactions, and may skip new ones.

- It is from release 0.5.0, and has no witness.
- The copy is of running nodes, and the cursor is below the ceiling in it, which is about 1 s ahead. The same agent served both histories up to there.
- It returns after 32 more takeovers of its first shard, which has then forgotten who served at that time.

**Why it stays.** In each case, a valid cursor looks the same. Refusing them would expire every cursor of 0.5.0 at the upgrade, every recent one at a crash, and that of any consumer that sleeps through 32 takeovers.
A longer list only moves the third limit, at 20 bytes per owner in each write of the shard record. Deleting and creating the feed after a rollback expires all cursors.

**Test.** `TestCursorIsRefusedAfterARollbackAndManyTakeovers`, which is expected to fail.
