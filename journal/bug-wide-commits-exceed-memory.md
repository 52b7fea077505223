# Concurrent commits of many fields exceed a small node's memory

State: open after an attempt.

Found by the model that [bounded the memory of uploads](bug-concurrent-uploads-exceed-memory.md). Six callers each put 540,000 fields on one shard of a node with the budget of 512 MiB.
Counting the decoded size of a request lowered the resident memory from 608 to 526 MiB, of which 471 were anonymous. The rest are file pages.

Socket buffers, a large Prepare on a detour, and one oversize request per shard during a handover are outside the pool too. Those were only read.

**Test.** None.
