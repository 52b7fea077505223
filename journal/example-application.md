# The example application, and testing users' code

**A token in one cookie is not enough.** A slow page load in one tab can return after a removal in another and overwrite its token with
an older one. The server cannot prevent that, since it never sees the newer token. Each reply therefore sets a cookie with a new name
and deletes only those that its request carried; the next request merges what is left. An unknown outcome has no token at all, so its
ID gets a cookie too, and becomes `AfterTransactionIDs` of the next commit.

**Landing commits inside a page load.** The window between the access check and the fetch is about a millisecond, so a racing test would
rarely fail for a wrong application. A hook in the example would be copied by users. The browser test instead builds the real source with
`go build -overlay` and one inserted pause, and builds a second variant that also fetches in a second read. That variant leaks.

**Injected unknown outcomes.** `jubileetest` dropped the message and let the call run into its deadline: 10 s per injection by default, or
a short deadline that a busy machine turns into another error. It now cancels the call that awaits the dropped message.

**Forms.** A trial in a browser found six ways to lose or duplicate a user's input. None was in the library, but users copy the example.

| Failure | Cause | Fix |
|---|---|---|
| 2,501 pasted characters were saved as 2,000 | `maxlength` truncates with no message | No `maxlength`; the server refuses and returns the text |
| A form that was sent twice made two cards | The IDs were generated per request | An idempotency key from the page's form ID and the content |
| A double click deleted two rows | The page reloaded between the clicks, and the next row moved under the pointer | A confirmation at another position |
| An old tab dropped its card, or posted it as the next user | The form did not name its user | It does, and a mismatch returns the draft |
| One user's unknown commit refused the next user's change | One cookie name for all users | A cookie per user. Deleting it at sign-out would let the same user post after a lost removal. |
| A failed post lost its text | The error page had no form | It has the form, with the same form ID |

Two other idempotency designs were rejected. A transaction ID in the form expires after `id_retention`, and a tab stays open longer. A card
ID in the form with `RequireKeyAbsent` lets a duplicate restore a deleted card, and does not cover members: a duplicate of "add Carl" after
his removal would give him access again. The chosen key costs one more condition and write per change, and is never deleted.

The same work showed a seventh: the refusal after a lost removal deleted the cookie, so a reload of the error page committed the
confidential post. The cookie now stays until a form from a page that was rendered after the refusal commits.

**Installation.** Go resolves `jubilee.example/jubilee` over HTTPS, which Git's `insteadOf` cannot redirect. Renaming the module would break
every import. A `replace` by the same path with the suffix `.git` makes Go call Git directly.
