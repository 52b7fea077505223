# Back repeated a form of the example

State: fixed.

- **Found** by a model using the example in a browser. Post, Back and "Post card" made a second card. After a change of user, Back showed the first user's text, which posted as the second.
- **Cause.** Back reloads a `no-store` page, which gets a new form ID and the current user, and the browser restores the typed text into it.
- **Fix.** Every form with text has `autocomplete="off"`. The cost is that Back no longer restores text that was never sent.
- **Tests.** The browser tests of Back, with the back/forward cache on and off.
