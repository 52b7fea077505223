# A backup of slow disks made no progress

State: fixed.

- **Found by** a model testing the operator's tools.
- **Symptom.** With 10 ms per disk read, a backup of 60 shards stopped after its first pages, and failed after 2 minutes while every shard served.
- **Cause.** 64 pages queued for more than the 2 s after which an agent ends a request. Their scans still ran, and the same pages were requested again.
- **Fix.** The pages in progress have a congestion window, which starts at two and shrinks when one takes over 1 s. A page that timed out is repeated at half its size.
  That backup now takes 18 s.
- **Cost.** A run reaches 64 pages in progress only after about 250 pages.
- **Tests.** `TestPagesShrinkUntilTheStoreReadsThemInTime`.
