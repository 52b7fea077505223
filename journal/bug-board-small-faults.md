# Small faults of the example's pages

State: fixed.

- **Found** by a model using the example in a browser. "Sign out" in an old tab signed out the next user. Error pages did not name the failed change. Invisible text made a blank tile, a first line lost its indentation, and long names overflowed a phone.
- **Cause.** The sign-out form did not name its user, and a refused sign-in cleared the cookie too. `TrimSpace` removes indentation but no format characters. Buttons with names could not wrap.
- **Fix.** Sign-out applies only to the page's user. An error page names the change and links to its board. Text needs a visible character, and keeps its indentation. Those buttons wrap.
- **Tests.** `TestOldTabDoesNotSignOutTheNextUser`, `TestErrorPageNamesTheChangeAndLinksToItsBoard`, `TestTextMustBeVisibleAndKeepsItsIndentation`, and the browser test of the longest names.
