# The board example reports a removal that did not happen

State: open.

Found by a model using the board example in a browser. Sign out in another tab, and sign in as a user who is no member. The open board says that the first user "was removed". A member who is added back keeps that message too.

**Suspected cause.** Not examined. The page probably takes every refusal of access for a removal of the user that it shows.

No fix has been tried yet.

**Test.** None shows it.
