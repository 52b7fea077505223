# In the example, a post ignored a removal whose redirect was dropped

State: fixed.

- **Found** as a lead by a model, and shown on real processes by another, with an HTTP client in the browser's role.
- **Symptom.** A removal got its [307 redirect](bug-board-post-cancels-removal.md), but the client dropped it and posted from the same page. The member saw 10 of 10 cards, and now sees none.
- **Cause.** Only the redirect's cookie had the ID of the removal.
- **Fix.** After it has sent the redirect, the server also stores the ID in a key of that page. Every change reads its page's key, and depends on those IDs as on those of cookies.
  Storing it first would let a slow shard delay the cookie.
- **Limit.** A post that arrives before that key is stored, and without the cookie, equals one whose removal has not reached a server.
- **Cost.** One read per change. One commit and one key per removal.
- **Test.** `TestPostDependsOnARemovalWhoseRedirectTheBrowserDrops`.

[Recorded removals](bug-board-refused-removal-forgotten.md) have since replaced the transaction IDs of this fix, and their tests.
