# Lost or late messages get the updates of one key refused

State: open after an attempt.

Found by a model testing under stress. With injected drops and delays, up to half of 80 read-modify-writes per second of one key were refused. No answer was wrong.

One transaction holds the key at a time, so each lost message delays all others, and the key's capacity falls below the load.

The suggested remedy was to retransmit sooner. In the latency model with 10% of the messages lost, 1,218 of about 1,670 calls failed. With a least timeout of 3 ms instead of 50 for
every request, 1,061 of about 1,570 did, so it was not kept. With 5% lost, fewer than a tenth failed either way. A lost grant is probably what costs most: its waiter has backed off in the queue,
and only the end of the lease frees the key. An agent that repeats a grant has not been tried.

Test: `TestUpdatesOfOneKeyContinueWhileMessagesAreLost` in `internal/verify/simulation`, as an expected failure.
