# A backup reported 0 percent until its end

State: fixed.

- **Found by** a model using the product. A backup under load logged `percent=0` after 441,728 of 452,326 items.
- **Cause.** The percentage counted completed shards. Up to 64 shards share the rate equally, so they all end together.
- **Fix.** Keys are hashed, so the completed shards predict the item count of the others. Under a rate limit the first shard waits only after every fourth page, and
  the others make up for it, so it ends early. Until then the report has no `percent`.
- **Rejected.** Counting first would scan everything twice. Get, CAS and Scan offer no count. The position of a key in the key space says nothing for keys with common prefixes.
- **Result.** With 450,000 items on 15 shards at 1,000 items/s each, the backup took 30.1 s. `percent` appeared at 33, and stayed within 1 of the truth (one run).
- **Cost.** One shard is read at up to four times the rate of the others, still one page at a time. The effect on latency was not measured.
  Without a rate limit, and with at most `--concurrency` shards, the estimate appears only near the end.
- **Test.** `TestBackupReportsTheCopiedPercentageAndKeepsItsRate`.
