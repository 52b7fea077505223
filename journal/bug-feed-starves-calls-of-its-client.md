# One feed scan made its coordinator refuse nearly all calls

State: fixed.

Found by a model testing feeds under delays. Three nodes with 256 shards delayed each message by a random time, and other clients read 150 to 400 times per second.
Two coordinators each got 40 single-key commits per second. Once the first served one feed scan, it refused most of them, also outside the feed's prefix. The second refused none.

**Cause.** A consumer polls every shard without admission, but its requests counted in the windows of the nodes and of the client. Among many clients, or after reported queueing, those hold fewer requests than one poll has.
So they were nearly always full, and refusing calls did not empty them. Release 0.5.0 has this too. With hundreds of clients the windows of the nodes tolerate twice the queueing, which probably hid it there until [the client's own window became small](admission-by-age.md).

**Fix.** The requests of feed scans and of watch subscriptions occupy no window. Their number is bounded by the shards, and their load on a node still shows in the queueing that it reports.
Making them wait for the windows was rejected by argument: a late barrier lengthens the pause of writes, and a late renewal interrupts watches.

The table has the refused share of the first coordinator's commits, per run of 12 s. Each cluster and its load shared two cores of a busy VM.

| Other clients | Delay, at most | 0.5.0 | 8c5bf000 | Before the fix | With it |
|---|---|---|---|---|---|
| 0 | 35 ms | | | 0 | |
| 30 | 20 ms | | 0 | 59%, 0 | 0 |
| 30 | 35 ms | 94% | 88% | 86%, 90%, 0 | 0 |
| 30 | 50 ms | | | 98%, 99% | 0, 0 |
| 240 | 35 ms | | 0, 0.2% | 88%, 98%, 96%, and 0 in four runs | 0, 0 |
| 240 | 45 ms | | 2%, 17% | 83%, 94% | 0, 0 |

The last row is at the onset of a general overload: without any scan, both coordinators refused about 29%. With the fix, the second refused 68 and 76% while the first refused none.
The replies to the polls probably enlarge the first one's share, which was not examined. One more run with 240 clients shared its cores with a build, and both coordinators refused over 90%.

**Test.** `TestRequestsOfWatchesAndFeedsAreNotInTheWindow`.
