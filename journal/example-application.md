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

**Installation.** Go resolves `jubilee.example/jubilee` over HTTPS, which Git's `insteadOf` cannot redirect. Renaming the module would break
every import. A `replace` by the same path with the suffix `.git` makes Go call Git directly.
