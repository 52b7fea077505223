# A deferred position survives a rotation of the session token key

State: not reached.

Found by a model testing a return to old disks on real processes. It is a regression by b4c78404, and reopens [an earlier bug](bug-rotation-keeps-refused-sessions.md) for deferred positions.

A session's position was deferred because its shard did not answer for 1 s. Between `switch` and `finish`, the session read another shard.
After `finish`, its read of the deferred shard failed with "older than the session token", and so did each later call on either shard. The token stays valid, so the application does not drop it.

Cause: `verifyEvidence` skips a deferred requirement whose shard the call does not use, so it never gets `IsRefused`. `FormatToken` keeps the old key only for refused requirements, and signs this position with the new key.

Fix to try: when `VerifyPosition` shows that the skipped shard is older, keep the requirement's key in `FormatToken`, without failing or delaying the call.
A client that has no reply from that shard yet also needs a background probe. Keeping the key of every deferred position is simpler, but a routine rotation would then invalidate healthy sessions.

Test: `TestRotationDiscardsDeferredPosition` in `internal/cluster/placement/placementtest`, an expected failure.
