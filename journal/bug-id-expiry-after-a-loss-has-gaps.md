# The expiry of IDs after an accepted loss has gaps

State: open. 0.5.0 has no such expiry at all.

Found by the model that wrote [the expiry](bug-lost-id-settles-as-committed.md), and by [its reviewer](review-of-id-expiry-after-a-loss.md).

| Case | Effect | Cause |
|---|---|---|
| A call arrives after a shard has resumed, and before the command has succeeded. | An earlier ID can settle wrongly, or commit twice. Only read. | The expiry is the command's last step. |
| An ID is ahead of the cluster time at the expiry, and its status record is lost. | It settles as aborted: 14 of 30 IDs that were 60 s ahead, 3 of them with intact writes. | Without its record, nothing shows that it was used before the loss. |
| Such an ID's writes are lost, and a backup from while it is still ahead is restored. | It settles as committed again: 7 of 7, and 6 of 6. | The backup carries no lossTs. |

**Left to try.** A shard could stay closed to IDs until the expiry. A backup could mark such IDs as expired; omitting them would permit a second commit.

**Test.** None.
