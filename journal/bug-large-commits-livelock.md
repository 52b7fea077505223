# Many callers of large commits commit nothing

State: fixed.

Found by a model testing limits. With no fault, 24 callers that each commit four values of 1 MiB completed none in 15 s, where 4 callers completed 18 per second.

**Cause.** A node admitted each large Prepare by itself. Every free slot went to the first Prepare of a new transaction, whose others were refused. The admitted one stayed in the queue after its retraction, and was written and aborted.
Each refused call had also uploaded all its values. The node's budget did the same to 15 values of 60 KB.

**Options.**

| Option | Verdict |
|---|---|
| Only drop retracted Prepares, and evict the youngest | It needs no new message, but refused callers keep uploading. Not built. |
| A client backs off after a refusal | The uploads still grow with the number of clients. Not built. |
| Reservations up to half of the queue's memory | Built first. The queue held 2.7 s of work, so one Prepare of a transaction timed out while another waited: half of the versions were aborted, and 24 callers got 3.3 commits/s against 7.6 (one run, busy host). |
| **Reservations for 0.4 s of work** | Chosen, as rule C14. |
| Grants in the order of age | A node would keep capacity for a waiter until its next poll, or revoke grants during uploads. Not built: waiting calls get capacity in random order, and granted ones execute oldest first. [The review](review-of-capacity-reservations.md) then gave the oldest refused transaction priority after 1 s. |

**Why it is safe.** A reservation is a field of a status query, and its release a retraction of an attempt that has no Prepare. A dropped or refused Prepare is a lost message. The waiting commit has retracted its attempt (C8), and keeps its ID.
Older nodes ignore the fields and never report `lacks_capacity`, and older clients keep the former limit.

**Measurements.** Three nodes on eight cores of a 32-core VM, four such clusters at once. Commits per second over 15 s, in three alternating runs of 398f0573 and c06a2b86. The script checks no answers.

| Callers | Nodes | Before | After |
|---|---|---|---|
| 4 | 512 MiB, tmpfs | 14.5; 15.2; 14.6 | 15.9; 17.1; 16.9 |
| 1,024 | The same | 0.3; 0.2; 0.3 | 11.1; 12.5; 12.8 |
| 24 | 512 MiB, disk | 0.1; 0; 0 | 10.7; 10.1; 10.5 |
| 256 | 8 GiB, tmpfs | 1.1; 1.1; 1.1 | 47.7; 53.7; 54.7 |

1,024 callers keep 74% of the rate of four, where the target is 80%. The first 5 s of a cluster are faster, at 24 per second on tmpfs and 17 on the disk, and at 51 with 8 GiB.

At a5282550, after the review and with all clusters on tmpfs, 4 callers got 16.1, 16.1 and 15.9 commits/s; 24 got 15.2, 14.1 and 15.1; and 1,024 got 13.1, 12.9 and 14.3, which is 81% by the medians.
256 callers on 8 GiB nodes got 56 to 58. In the alternating runs, 398f0573 got at most 0.2, and 1.4 with 8 GiB. On three busy cores that the callers shared with the nodes, 1,024 callers kept only 57% (one run).

Five such clusters on one disk saturated it. Both commits then completed about one commit per second with 4 callers, and none with 24. That is [another bug](bug-large-commits-abort-on-slow-disk.md).

**A regression.** The router of `jubileetest` reports every refusal of its host as a failure to send. A writer there never learned that it must reserve, so on a busy machine about one run in 100 of two coordinator tests
repeated a Prepare until its deadline. That router now delivers these refusals (`TestClientInTheSameProcessLearnsThatItMustReserveCapacity`).

**Cost.** During a shortage a large commit needs one more round trip, and waits instead of failing at once. Its refusal comes after three quarters of its timeout.

**Tests.** `TestRefusedLargeCommitSendsItsValuesAgainOnlyWithAllReservations`, `TestLargeCommitWithoutCapacityIsRefusedBeforeItsDeadline`, `TestRetryOfACommittedIDNeedsNoCapacity`, and `reservation_test.go` of the agent host, with the mutations C14.
