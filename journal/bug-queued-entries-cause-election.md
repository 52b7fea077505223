# Entries on a slow link cause an election

State: open after an attempt.

Found by a model reading the manual's limits. On simulated links of 4 MiB/s, five writes of almost 4 MiB each caused four or five elections, as one entry or as eight.
It costs availability only. It was not run on real processes, because the test machine's kernel lacks `netem`.

**Cause.** Heartbeats wait in one connection behind up to 4 MiB of entries per shard. Only larger entries travel in fragments with their own window.

**Attempt.** Fragmenting entries from 1 MiB on, and ending frames at 256 KiB, removed the elections with one shard. With six shards, an idle shard still went
from term 1 to 11 under the eight entries, in 3 of 3 runs. It would also send every value of 1 MiB through a window of 256 KiB, so it was not kept.

A fix needs a limit on the bytes in flight to a peer that all shards share, or a separate connection for heartbeats. Neither was tried.

**Test.** `TestQueuedEntriesOnASlowLinkCauseNoElection`, marked as expected to fail.
