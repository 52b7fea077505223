# The example showed a draft to a tab's next user

State: fixed.

- **Found** by a model using the example in a browser. After a change of user, Back and reload sent the earlier user's form again, and the refusal displayed its text.
- **Cause.** `getDraft` returned the form to whoever was signed in. A browser test asserted that behavior.
- **Fix.** A draft is rendered only for its own user, also not while nobody is signed in. Nothing is lost: that user signs in again and reloads, and the browser sends the form again. The browser test now asserts that the other user sees no text, and that the owner still gets it back unchanged.
- **Tests.** `TestDraftIsShownOnlyToItsUser`, and the browser tests of a reloaded error page.
