# The board example kept its cards after a sign-out

State: fixed.

- **Found** by a model using the board example in a browser. Sign out in another tab, and return to the open board. Its cards stayed, under "interrupted".
- **Cause.** The new stream got the sign-in page. `EventSource` does not show a reply, so the page took that for an outage. A window that stayed visible kept its stream, which has the old cookies, and noticed nothing until the board changed.
- **Fix.** Whenever a stream ends, the page loads the board, and that reply gives the reason. It also polls `/user`, which needs no cluster, so a sign-out clears the title, cards and members during an outage too. They return when that user signs in again.
- **Rejected, without being built.** A `BroadcastChannel` reaches one port, and the cookie applies to all.
- **Cost.** One small request per open board every 3 seconds.
- **Limit.** Text in the forms of the open page stays visible.
- **Tests.** The browser tests "a sign-out clears an unchanged hidden board" and its visible variant.
