# The board example reported a removal that did not happen

State: fixed.

- **Found** by a model using the board example in a browser. Sign out in another tab, and sign in as a user who is no member. The open board said that the first user "was removed". A member who was added back kept that message too.
- **Cause.** The page took every 403 for a removal of its own user, although the request had the cookie of another. It then stopped for good.
- **Fix.** Every page names its user, and the script compares that before the status. A cleared board keeps polling, and resumes when its user has access again.
- **Cost.** The visible page of a removed member makes one refused read every 3 seconds.
- **Tests.** The browser tests "the sign-in of a user who is no member is not reported as a removal" and "a member who is added back gets the board again".
