# A path that is only slow causes detours

State: fixed.

Found by a model counting the copies of requests in an overload of nine nodes by 450 clients. In 20 s the clients took 2,154 and 9,326 detours, although no link had failed.
Each one repeated all requests in flight to its node, probed their shards, discarded their latency samples, and added a hop to the later requests.

**Cause.** After 200 ms without an answer, the first answer to a relayed ping started a detour. In an overload any path may answer first: typically the relayed ping had taken 1.4 s, and the direct one 1.7 s. A late answer from an earlier search counted too.

**Fix.** The silence must have lasted four round trips of the candidate, or 5 s. Pings have no IDs, so an answer is matched with the oldest unanswered ping of its path.
A partition of a fast network is detected as before. If the candidate's own pings were lost too, the detour can take up to 5 s.

Timing only the pings of the current search failed the test, because late answers seemed fast. So did a pause between searches.

**Test.** `TestSlowPathIsNoReasonForADetour`. [The measurements](cost-of-a-general-slowdown.md) are with those of the timeouts.
