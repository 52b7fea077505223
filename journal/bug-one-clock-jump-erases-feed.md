# One clock's jump erases a feed

State: fixed.

Found by three models, testing feeds, the manual's recipes and the public promises. The monotonic clock of one node jumped 25 h, and all 100 transactions of the last 30 s left a feed with a retention of 24 h.
A session that survived a restore did the same with its timestamp. Without any fault, a continuous backup with a point per second ended a retention of 100 s after 80 to 85 s.

The age of a segment was the logical clock minus its commitTs. Every shard follows the highest logical clock (T1), so that difference is only an upper bound of the age.

| Option | Verdict |
|---|---|
| The cluster time in each segment | Rejected by reading. A step of all system clocks moves it. |
| The time of idHorizon (G7) | Rejected by reading. It follows a jump after one ID retention, so it only postpones the loss. |
| Pairs of a timestamp and an age in the shard record | Rejected by calculation. A bounded list is imprecise for a short retention beside a long one, and the record is written twice a second. |
| A *service time* per shard, stored in each segment | Chosen. The script with the backup now gets 105 s. |

The service time advances at each collection, by the least of three values: the interval of 2 s, the monotonic time and the cluster time since the previous one. A segment expires when it is old by both that and the logical clock.

## Safety

- No message moves the service time. A jump of any set of clocks adds at most 2 s. A monotonic clock that runs fast is bounded by the cluster time, and the converse.
- The shard record stores it. A takeover resumes from the stored value, which is earlier, so it only makes segments younger.
- An agent of 0.5.0 drops the fields. The next agent starts at 0 and stores its epoch. Segments of earlier epochs count from then, which again makes them younger.
- The old condition remains, so a mixed cluster deletes nothing earlier than 0.5.0.
- Not covered: a deposed agent that was paused stamps a duplicate segment with its own, earlier time. That segment expires early by the pause, and only if the logical clock has also jumped.

## Audit of the clocks

| Use | Clock | Effect of a jump | Change |
|---|---|---|---|
| Retention of a feed, also that of a backup and that of a full store | Logical | Lost changes | Service time |
| Lease of a pin | Logical | A backup, export or consumer starts again | Service time, counted down in the pin |
| The consumers' 10 s before a purge | Logical | Expired cursors | Service time |
| Retention of restore points (B8) | Logical and cluster time | One monotonic jump moved both, until that node's next update of the cluster time. On a cluster of one node it moves both for good. | A node reports no cluster time until that update. A point must also be old by the system clock of the backup's host. |
| Expiry of IDs (G7) | Cluster time, with a bound on jumps | None on IDs in use | None |
| Guards, commit windows, validity of reads, tickets | Logical | Attempts abort and are repeated | None |
| resolvedTs and old states (G5, R4) | Logical and monotonic | A read starts again. Unresolved versions are listed. | None |
| Periodic scans (G8) | Logical | Garbage is found earlier | None |
| Locks, watches, the leases of agents | Monotonic | A retry or a takeover | None |

## A transaction above the size limit

The same tester suspected that `--max-shard-bytes` deletes a larger transaction at once. It did: the limit counted the segment itself, and the other segments of the same transaction.
A segment's offset is now the end of its last transaction. A shard can therefore hold its limit plus one segment or transaction.

## Cost

Up to 7 bytes per segment and about 10 per shard record. A segment that expires by age is decoded once. The time without an agent does not count, and each takeover loses up to about 7 s.
After the upgrade from 0.5.0, the existing segments stay for up to one more retention, within the size limit. The throughput was not measured again.

## Tests

`feedretention_test.go` in the agent has one test per clause, and `TestLeaseOfAPinCountsOnlyTheTimeInWhichItCouldBeRenewed` covers the pins. The simulation's check `feed-retention` compares each trimmedTs of a first epoch with the simulated time.
