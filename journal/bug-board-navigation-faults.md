# Faults of the example's navigation and layout

State: fixed.

A model found these in Chromium.

| Fault | Fix |
|---|---|
| After a card that was too long, the way back to the board lost the draft. | The refusal is the board itself, with the draft in its form. The browser's Back still [restores no text](bug-board-back-repeats-form.md). |
| An error page's own address, or a trailing slash, gave a bare 405 or 404. | They redirect to the board or the list. Any other address has a page with a link. |
| On a phone, the members followed 200 cards. | A link leads to them. Placing them first would put 200 members before the cards. |
| The outage message did not name the cause. | It says that the service is unavailable. |
| One long card stretched its row. | Cards keep their own height, and a long one scrolls. |

**Tests.** `TestInvalidCardIsReturnedOnItsBoardOnlyToAMember`, `TestEveryAddressLeadsToAPage`, `TestFailedRequestDoesNotDenyASavedChange`, and the browser test of a long card.
