# The example forgot one of two unknown removals

State: fixed.

- **Found** by a model following the manual. A manager removed two members in two tabs during a network failure. Only one removal committed, the next post was accepted, and the other member read it.
- **Cause.** One cookie per user held one unknown ID. A later reply overwrote it, and a slow successful reply deleted an ID that its request had not carried.
- **Fix.** Each unknown ID has its own cookie. A commit names all of them in `AfterTransactionIDs`, and a reply deletes only those of its request. A false condition deletes none, since it says nothing about them. The cost is about 170 bytes of cookies per unknown commit.
- **Tests.** `TestPostDependsOnEveryUnknownRemoval`, `TestDuplicateOfASavedFormKeepsALostRemovalUnreported`.

[Recorded removals](bug-board-refused-removal-forgotten.md) have since replaced the transaction IDs of this fix, and their tests.
