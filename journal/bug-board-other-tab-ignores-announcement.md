# In the example, a post from another tab ignored a removal

State: fixed.

- **Found** by a model testing [the fix for dropped redirects](bug-board-dropped-redirect-forgets-removal.md) with Chromium.
- **Symptom.** A manager started a removal, closed its tab before the redirect arrived, and posted from a second tab. The member saw 5 of 5 cards, and now sees none.
- **Cause.** The key with the removal's ID belonged to its page, so other pages did not read it.
- **Fix.** Each user has one such key. A change deletes the IDs that it has read in its own commit, and a refused removal deletes its ID. An ID whose form has committed is not required, so a double click fails no later change.
- **Limit.** A change reads the newest 100 IDs.
- **Cost.** One read per stored ID, and one commit per refused removal. Every change needs the shard of its user's key. A change from the user's other browser can abort a removal in progress, and is then refused.
  Until one change commits, each of those browsers is told once.
- **Tests.** `TestPostDependsOnARemovalFromAnotherPage`, `TestRepeatedOrRefusedRemovalDoesNotFailTheNextChange`, `TestExpiredAnnouncementIsReportedOnce`.

**A further cost,** found by a model testing this fix: simultaneous removals from two browsers of one user both failed in 126 of 129 trials, against 0 of 128 before. An aborted removal needs three submissions.
We kept the fix, since the leak is worse.

[Recorded removals](bug-board-refused-removal-forgotten.md) have since replaced the transaction IDs of this fix, and their tests.
