# The board example loses a draft

State: open.

Found by a model using the board example in a browser. Type a card, and then add or remove a member, delete a card, or go back from an error page. The draft is gone. A sixth window on one server also stalls the live updates, with no warning.

**Suspected cause.** Not examined. Those forms load a new page, and each window's stream probably takes one of the browser's six connections.

No fix has been tried yet.

**Test.** None shows it.
