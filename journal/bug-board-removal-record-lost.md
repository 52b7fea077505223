# The board example lost the record of a removal in two cases

State: fixed.

Found by a model that reviewed [the recorded removals](bug-board-refused-removal-forgotten.md). In both tests the member saw the later card before the fix.

| Steps | Cause | Fix | Test |
|---|---|---|---|
| Remove a member during an outage. The page promises to complete that before the next post. Close the browser, sign in later, and post. | The only record was a session cookie. | It lasts 400 days. | `TestPendingRemovalOutlivesARestartOfTheBrowser` |
| Remove a member with an invalid token cookie, lose the refusal, and post. | The token was checked before the removal was recorded. | A removal ignores an invalid token. Valid ones are still merged. | `TestRemovalWithAnInvalidTokenIsNotForgotten` |

The refusal discarded that token anyway, so a repeated removal never had its order. The tombstone still keeps an earlier addition from committing later.
A private window, or a user who deletes cookies, still loses a record that has not reached the cluster.
