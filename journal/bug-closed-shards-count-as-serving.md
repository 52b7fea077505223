# A shard that an accepted loss has closed counts as serving

State: fixed.

Found by a model testing accepted losses. After a killed `accept-loss --discard-writes`, no read succeeded, but `jubilee_node_serving_shards` counted 6 of 6 shards, in 2 of 2 runs. The condition of `JubileeShardsUnavailable` was thus false during the outage. No release has the bug.

**Cause.** The metric counted each ready agent, also one that [awaits the expiry of IDs](bug-id-expiry-after-a-loss-has-gaps.md).

**Fix.** It omits those. It then counted 0 of 6 in 3 of 3 runs. The field `is_serving` of `status` is unchanged, because the command waits for it before the expiry.

**Test.** `TestShardThatALossHasClosedDoesNotCountAsServing`.
