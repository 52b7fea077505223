# Concurrent large requests take a node beyond 512 MiB

State: fixed.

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
In the run with two lists, the live heap was 309 to 357 MiB. Decoded values took up to 108 MiB of it.

**Partial fix.** The default caches leave 288 MiB of the budget to requests, but get at least a quarter of it. A node of 512 MiB thus has 96 MiB of caches instead of 192. From 768 MiB, nothing changes.

**Result.** Each figure is the peak of one run of the loads above, on an overloaded host.

| Node | Peak resident MiB | Peak anonymous MiB |
|---|---|---|
| 512 MiB, before | 593, 514, 564 | 551, 470, 523 |
| 512 MiB, after | 474, 471, 464, 459, 480 | 432, 428, 421, 414, 438 |
| 768 MiB | 649 | 606 |

This is evidence, not a bound: the limits are still independent. Repeating [a refused wide commit](bug-wide-commit-is-refused.md) reached 473 MiB anonymous, and 514 MiB with the file pages that the kernel can evict.
Many of the reads of 60 values are refused as overloaded, as before.

**Cost.** Small nodes cache half as much. We did not measure the effect on their throughput. `--cache-mib` restores the former size.

**After that fix.** A model testing that change ran the 8 callers with commits of 15 values for three phases of 10 s instead of one, on an overloaded host.
In its two runs, the peak anonymous memory rose with each phase: 546, 574 and 584 MiB, and 522, 559 and 589 MiB. Up to 632 MiB were resident. One run of the original loads reached 530 MiB anonymous.
We have not traced that memory, nor seen where it stops growing. The smaller caches bound no request, and the store's inbox, pending requests and log tails keep fixed limits.

**Tests.** `TestDefaultCacheSizeFollowsMemoryBudget` and `TestLoadsAndRepliesFitBesideFullCachesIn512MiB`. The second only adds the limits, and now takes the caches' size from the code. No test in CI measures resident memory.
`TestLargePrepareWaitsWhileTheStoreIsFull` and `TestUnusedItemBeyondTheCacheYieldsToRequests` test the two causes that [the memory pool's entry](memory-pool.md) traced and fixed.
That is again evidence from real processes, and no bound.
