# Concurrent large requests take a node beyond 512 MiB

State: not reached.

Found by a model checking an earlier measurement of 556 MiB. Three real nodes had `GOMEMLIMIT=384MiB`, the budget that a cgroup of 512 MiB gives, and no cgroup limit.
They held 60 lists of 90,000 members and 240 values of 1 MB. The loads followed each other on the same processes, for 10 s each.

| Load, two runs | Peak resident MiB | Peak anonymous MiB |
|---|---|---|
| 48 callers read one member | 432, 429 | 389, 388 |
| 8 callers read 60 values | 641, 616 | 598, 579 |
| 8 callers write 15 values | 563, 584 | 520, 532 |
| 8 callers write one list | 574, 532 | 532, 492 |

The second run preceded [the splitting of reads](bug-wide-read-is-refused.md). With only two lists, the reads of 60 values reached 502 MiB.
Nearly all of those reads were refused as overloaded, in all three runs. The coordinator had the same `GOMEMLIMIT`, and we did not determine which process refused them.
In a fourth run, with two lists and after a phase of one reader, all 19 succeeded at 422 MiB.

**Cause.** Not fully traced. The caches, the loads and the queue of large replies have independent limits, whose sum exceeds the memory. [Some buffers](memory-limit.md) have fixed limits too.
In the run with two lists, the live heap was 309 to 357 MiB. Decoded values took up to 108 MiB of it. A fix needs one budget for all of them, or smaller caches.

**Test.** `TestLoadsAndRepliesFitBesideFullCachesIn512MiB` is expected to fail. It only adds those limits, so a fix also needs the loads above on real processes.
