# A cut-off shard delays the writes of a healthy list

State: open.

Found by a model testing overload, memory and scale. One of 160 shards was cut off, while a list on another got 500 field writes per second. Twice per second, a new client wrote a field with its status key on the cut-off shard.
The median of the healthy writes rose from 5 ms to 350, 465 and 492 ms, and the slowest took 3.7 s. None failed. With 159 shards the median was 234 ms, and with an existing client instead of new ones 7 ms.

**Suspected cause.** A new client does not know that the shard is down, so it stores a version. Writes of other fields wait for its status query, its retraction or its maxCommitTs ([C2](latency-makes-work.md#a-cut-off-shard-moved-all-clocks)).

No fix has been tried yet. Idea: an agent that has found a status shard unreachable refuses new versions that name it, on any key with recent writes.

**Test.** `TestReproduction/limits/cut-shard-stalls-list-writes` is expected to fail.
The figures are of 0.5.0. The script needs an idle machine, and has not run on 0.5.1.
