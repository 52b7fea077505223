# Live updates of the example board

## Problem

An open board showed no new card, and no hint that it was stale. Users copy the example, so the solution must be short and must not weaken its access check.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Send the watch's snapshots to the browser | The cards are separate keys, which the list names, so one watch cannot select them. It also needs a second renderer in JavaScript. |
| Render the lists into the event stream | The stream keeps the cookies of its start. It would continue after a sign-out, and could not update the session token. |
| **An event without content, and a new load of the page** | One more request per change. `readBoard` stays the only code that authorizes content, with the current cookies. |

The watch has the membership condition, so a removed member does not even learn when cards are posted. The script replaces only the children of the lists that have changed.
No form with text is inside a list, so a draft, its focus and an open confirmation stay.

## What failed

The first version failed 5 of 25 browser tests.

- It missed a removal, because a refused read rendered the board's template with no board. That page also offered a form for the path `/boards//cards`. It is now the error page.
- It erased the leak that a test expects from the variant with two reads. That test now examines the response, not the page.
- One test counted script elements, and now excludes the example's own.
- A live update can overlap a post, which leaves two token cookies until the next request merges them. The test of the cookies now loads another page first.
- The link to older cards follows a new card. The test of paging checks both the new link and the one from before the post.
