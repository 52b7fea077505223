# In the example, a post canceled a pending removal

State: fixed.

- **Found** by a model testing the earlier fixes. "Post card" on a page whose removal was still loading leaked the card, in 5 of 5 runs.
- **Cause.** The browser closed the first request, which canceled its commit. Only the lost reply would have carried its ID.
- **Fix.** A browser's removal first gets its ID in a cookie, by a 307 redirect, and then commits under it. The post therefore depends on it. The cost is one more round trip for a removal.
- **Tests.** `TestPostDependsOnARemovalWhoseReplyTheBrowserNeverGets`.

[Recorded removals](bug-board-refused-removal-forgotten.md) have since replaced the transaction IDs of this fix, and their tests.
