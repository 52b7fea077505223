# Where the time goes at full size, after the work on overload

## Questions

[42 machines](time-at-full-size.md#questions-for-42-machines) did not collapse with the old code either, so only 400 can answer these.

1. With [the new admission](admission-by-age.md), [tickets](tickets-under-latency.md) and [takeovers](takeover-wait.md), does the goodput hold at 300,000/s? Is the excess refused, and does the overload end with its cause?
2. Does latency still make work, and where does a call's time go now?
3. At a rate that holds, what do a cut-off shard and a zone's loss cost the other calls?
