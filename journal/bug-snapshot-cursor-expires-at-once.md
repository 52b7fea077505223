# A cursor within a snapshot expired at once

State: fixed.

Found by two models, testing change feeds and using the product. A consumer that stopped before the last batch, or after the first one over HTTP, got `ErrCursorExpired` within 2 s instead of 30 s.

**Cause.** The reader released its pins when it took the last page. Read-ahead and socket buffers put that long before the consumer had stored it.

**Options.** Letting the lease run out would refuse a fourth snapshot for 30 s. No later request proves that the consumer has stored a batch, since a stream has none.

**Fix (F9).** The release now starts a last lease and marks the pin as evictable. A new snapshot that would exceed the limit takes the slot of the oldest such pin. A consumer that continues renews the pin, which removes the mark.
An agent of 0.5.0 ignores the flag and releases the pin, as before.

**Cost.** Writes of the feed's keys keep pre-images for 30 s longer. A fourth snapshot on a shard can end the first one's last lease early.

**Tests.** `TestCompleteSnapshotsYieldTheirPins`. `TestSnapshotAndTransactionsLeaveNoGap` required the immediate expiry, which was the bug. It now requires the same items after 25 s, and the expiry after the lease.
