# The board example replaces a corrected card at a reload

State: fixed.

Suspected by a model testing the example, and reproduced in Chromium by another. A user posted a card that was too long, shortened it on the error page, and reloaded. The field had the long text again.

**Cause.** The reload repeats the post, and the server returns its text. `draft.js` restored a draft only into an empty field.

**Fix.** It also restores a draft that was edited after the last submission.

**Test.** "draft: a reload of the page that refused a long card keeps its correction" in `board.test.ts` failed without the fix.
