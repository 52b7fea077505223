# The heap of a storage node

## Problem

Marking and allocation were 28% of a node's CPU, mostly cache and TLB misses. A dependent load from 1 GiB takes 410-450 ns
on the 32-core VM with small pages, and 250 ns with huge pages. The kernel gives those only on request, and Go does not ask.

## Options

`jubilee bench --workload boards --rate 30000` on an otherwise idle 32-core VM, one run each unless two are shown:

| Variant | Storage CPU per transaction (µs) | Resident per node (GB) | Commit p99 (ms) |
|---|---|---|---|
| Go's defaults | 522 | 1.8 | 162 |
| Huge pages | 498 | 1.8 | 32 |
| Huge pages, `GOGC=200` | 480, 504 | 2.6, 2.7 | 44, 531 |

The worst run was the first on a fresh VM, whose host backs memory at the first touch: that took 4 s per GiB in a separate
test, against 0.07 s later. A larger heap pays more of this once.

The runtime has no setting for huge pages. The node allocates one large block, advises the kernel, and frees it; the runtime
then reuses those addresses. 93% of the resident memory was in huge pages. If a later runtime placed the heap elsewhere, only the gain would be lost.

`GOGC=200` gains about 4% for half as much memory again. It is safe because the node also sets a memory limit from its cgroup,
and sizes its caches from that limit.

## The block was sometimes zeroed

Once the executable had more dependencies, about one process start in ten took 3 to 5 s. A goroutine dump showed `adviseHugePages`. If a
collection has run during package initialization, the block can begin on a page that was used before, and `make` then zeroes all 4 GiB of
it, which also makes it resident. The block now comes from `strings.Builder.Grow`, which does not zero.
