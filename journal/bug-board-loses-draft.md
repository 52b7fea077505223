# The board example lost a draft, and stalled at six windows

State: fixed.

Found by a model using the board example in a browser.

| Fault | Cause | Fix |
|---|---|---|
| Type a card, and then add or remove a member, delete a card, or go back from an error page. The draft was gone. | Each loads a new page, and the browser [must not restore its text](bug-board-back-repeats-form.md). | `draft.js` keeps the text in `sessionStorage`, per user and board. It discards it when a cookie of the server names its form as saved. An unconfirmed post keeps its form ID, so it applies once. |
| A sixth window on one server stalled the live updates, with no warning. | Streams took all six connections of the browser. | A stream needs one of three Web Locks. Further windows poll. A poll of `/user` that times out is reported as an interruption. |

**Cost.** One more cookie. Each visible window beyond three loads its board every 3 seconds.

**Limit.** Only the card form of the board keeps a draft. A name, a title, and edits on an error page are not kept.

**Tests.** The browser tests that start with "draft:", "eight visible windows on one server load, post and update", and `TestPageNamesTheFormOfACardOnlyAfterItIsConfirmed`.
`TestPostCompletesARemovalThatOnlyTheBrowserHasRecorded` and `TestPostCommitsAfterARemovalThatCommittedWithAnUnknownOutcome` count the cookies after a post, and now expect the new one by name.
