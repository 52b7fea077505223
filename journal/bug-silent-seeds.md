# Eight silent seeds hid all later ones

State: fixed.

Found by a model testing membership. `node configure` timed out although three seeds ran.

**Cause.** A fetch of the table dialed four seeds at a time, and waited 2 s for each group. Membership commands allow 3 s per fetch, and each began with the first seed.

**Fix.** A seed that has not answered for 200 ms no longer delays the next, so all 32 are dialed within 1.4 s, for every caller. The cost is up to 20 more dials
per second until one answers, as on a distant link.

**Test.** `TestSilentSeedsDoNotDelayLaterSeedsByTheirTimeout`.
