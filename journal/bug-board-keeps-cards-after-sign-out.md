# The board example keeps its cards after a sign-out

State: open.

Found by a model using the board example in a browser. Sign out in another tab, and return to the open board. Its cards stay, under "interrupted".

**Suspected cause.** Not examined. The page probably takes the refusal of its live updates for an outage.

No fix has been tried yet.

**Test.** None shows it.
