# The board example forgot a refused removal whose reply was lost

State: fixed.

## Problem

Models found four faults of the example:

| Steps | Result |
|---|---|
| A post from a second browser aborts a removal. The first sends it again, and loses the refusal. The second posts again. | The member saw the card, in 10 of 10 runs. |
| Double-click "Remove NAME". | In 7 of 58 tries a 409, and the member stayed. |
| Remove two members at once, from two browsers of one user. | Both failed in 126 of 129 trials. |
| Press "Send again" after an outage. | One 409 per failed attempt |

They have one cause. The example recorded the transaction ID of each *attempt*, and the next change required it in `AfterTransactionIDs`.
That aborts an attempt in progress, and an aborted ID can never be satisfied. So the example also needed rules for when to stop requiring one, and each could lose a reply.

## Decision

Record the *removal*: its board, target and idempotency key. Every other change first repeats all recorded removals, and fails if it cannot.
A record is deleted only after its idempotency key is committed. So a post that finds a record commits after that removal, and one that finds it deleted has read a later commit.
No request aborts another, duplicates share one record, nothing expires, and nothing tracks what the user was told. A card's deletion takes the same path, so that it precedes the addition of a member.

| Earlier leak | Closed by | Test |
|---|---|---|
| [unknown-removal-forgotten](bug-board-unknown-removal-forgotten.md) | One cookie per record | `TestSlowReplyKeepsThePendingRemovalOfAnotherTab` |
| [post-cancels-removal](bug-board-post-cancels-removal.md) | The cookie arrives by a 307, now before any call to the cluster. | `TestPostCompletesARemovalThatOnlyTheBrowserHasRecorded` |
| [dropped-redirect-forgets-removal](bug-board-dropped-redirect-forgets-removal.md) | The first request continues after its redirect. | `TestRemovalCommitsIfTheBrowserDropsItsRedirect` |
| [other-tab-ignores-announcement](bug-board-other-tab-ignores-announcement.md), and this one | The record is also in a key of the user. | `TestPostFromAnotherBrowserCommitsOnlyAfterAFailedRemoval` |
| Only the newest 100 IDs counted. | All records count. A failed removal beyond 32 cookies says that it is not recorded. | `TestPostCompletesEveryStoredRemoval`, `TestRemovalBeyondTheCookieLimitIsReportedAsUnrecorded` |

The IDs also kept an addition with an unknown outcome from committing after a later removal. An addition now requires the version of a tombstone that each removal writes (`TestDelayedAdditionDoesNotUndoARemoval`).

In Chromium, the tests of 30 double clicks, 10 pairs of simultaneous removals and a restart of the cluster fail on 8b23ec4e, and now pass.

## Rejected, without being built

| Option | Why not |
|---|---|
| Keep the ID of a refused removal, and require no ID of the same form. | Two browsers still abort each other, and it adds two rules. |
| A removal that writes only the access list, with no stored record | While that shard is down nothing is stored, so another browser's later post leaks. |
| No cookie | In an outage of the whole cluster, only the browser can record anything. |

## Cost and limits

- A browser's removal makes six commit calls instead of two, because both of its requests record, apply and delete. A post costs one read, as before, and an addition two more.
- A removal that only a cookie has is unknown to other browsers, and applies at this browser's next change, however late.
- A removal that the role does not allow can never complete. Its record is deleted by the request that reports the 403, whose reply can be lost. Roles never change in the example, so no page offers such a removal.

## Replaced tests

These expected a 409 from a post, which now commits after the removal. The tests in `removal_test.go` require instead that the member is gone when the card exists:
TestPostCommitsOnlyIfTheUnknownRemovalDid, TestPostDependsOnEveryUnknownRemoval, TestPostDependsOnARemovalWhoseReplyTheBrowserNeverGets, TestPostDependsOnARemovalWhoseRedirectTheBrowserDrops,
TestPostDependsOnARemovalFromAnotherPage, TestPostDependsOnARefusedRemovalWhoseReplyIsLost, TestLostRemovalRefusesDuplicatesOfThePostButNoOtherUser, and the browser test of a lost commit (now that of an outage).
TestDuplicateOfASavedFormKeepsALostRemovalUnreported became `TestDuplicateOfASavedFormDoesNotDiscardAPendingRemoval`.
TestRepeatedOrRefusedRemovalDoesNotFailTheNextChange became `TestUnauthorizedRemovalIsReportedOnce` and `TestRepeatedRemovalDoesNotUndoALaterAddition`.
TestExpiredAnnouncementIsReportedOnce and TestSavedFormIsReportedAsSavedAfterItsIDHasExpired have no ID left to expire; `TestDraftOfAnUnknownOutcomeCommitsOnce` covers the repetition.
