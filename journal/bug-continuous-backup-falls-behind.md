# A distant continuous backup of 2,000 shards fell behind

State: fixed.

Found by a model testing clusters of 2,000 shards. With a round trip of 60 ms to an idle cluster, successive points were 37, 74 and 101 s old when they appeared, and in a second run 26 to 77 s. With 100 shards they were 3 to 4 s old.
With 70 ms and `--concurrency 4`, no mark was stored in 120 s, in 2 of 2 runs. Its lease expired every 35 s, and the process kept running.

**Causes.** At most 8 shards' logs were copied at a time, each with two sequential requests per interval.
A mark's pins lasted 30 s, and were not renewed while it scanned the IDs of `--concurrency` shards at a time. An export had the same gap.

**Fix.**

- The bytes in progress are bounded, by the congestion window of the other copies, and up to 512 shards share them. A shard's first page has 8 KiB, and each further one eight times as much, up to 512 KiB.
  Pages are strict (F15), so a large transaction is fetched only once the window has room for it.
- The IDs of all shards are scanned at once, and the pins are renewed until the mark is stored or the export's copy begins.
- The duration of a barrier counts toward `--point-interval`, up to half of it.

**Safety.** B2 is unchanged. B3 asks for the transaction after `lastTs - 1` with a strict page of one byte, which names its timestamp without sending it (F15). It is a gap unless that is `lastTs`.
An agent of release 0.5.0 sends the transaction, and the same comparison applies. The leader renews a base's pins only before that base is started, so a base without a copying process still expires (B5).

**What failed.** With a second page of 512 KiB at once, shards with 20 KB each took a whole share of the window. Points reached 41 s in the first test below, against 27 to 28 s with the gradual growth and the new schedule.

**Result.** In two runs on four busy cores, points were 4 to 10 s old when they appeared. In one run the first was 42 s old, because it waits for its base. In the other, the latest point that the script saw was at most 26 s old. With `--concurrency 4`, the first mark took 9 and 7 s.

**Cost.** A busy shard takes up to two more requests per interval, and its log has up to two more blocks. The pages in progress can have `--concurrency` times 512 KiB instead of 4 MiB, and unfinished blocks 16 MiB.

**Tests.** `TestPointsOfManyDistantShardsStayRecent` and `TestSnapshotOutlastsAnIDScanThatIsLongerThanItsLease` use virtual time, and fail without the fix.
`TestReproduction/size/continuous-backup-falls-behind` and `TestReproduction/size/restore-point-lease-expires-in-id-scan` run the scripts.
