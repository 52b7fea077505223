# Width: every workload, interface and transaction shape

`STORAGE_NODES=3 DURATION=2s taskset -c 8-13 benchmarks/width.sh ./jubilee`, with the coordinator's coalesced writes. All processes shared six cores of a
32-core VM with a load average of 50 to 141, and other jobs used those cores too. Each cell is **one** closed-loop run of 2 s, checked, with no
violation and at most 0.1% failures. Repeats differ by a factor of two or more, so the table finds cliffs and does not rank neighbors.

Cells are transactions/s; µs of CPU per transaction in all processes. "-" is the workload's own distribution. `grpc` is the `Execute`
stream. The coordinator columns also use random IDs, which add a shard to most commits. A request holds 16 MiB, which bounds the largest values.

| workload | keys | value bytes | library | grpc | grpc-unary | json |
|---|---|---|---|---|---|---|
| peer-uniform | 1 | 10 | 29764; 138 | 17181; 273 | 8414; 537 | 9218; 478 |
| peer-uniform | 1 | 1000 | 23114; 160 | 10395; 376 | 6930; 583 | 6938; 569 |
| peer-uniform | 1 | 1048576 | 297; 13282 | 194; 20715 | 313; 13648 | 170; 23488 |
| peer-uniform | 20 | 10 | 5923; 616 | 5019; 832 | 3761; 1020 | 2452; 1512 |
| peer-uniform | 20 | 1000 | 2863; 1182 | 2388; 1657 | 2403; 1750 | 1284; 2915 |
| peer-uniform | 20 | 524288 | 19; 190342 | 11; 313338 | 16; 189442 | 12; 361020 |
| peer-uniform | 1000 | 10 | 244; 13364 | 175; 17858 | 129; 24982 | 164; 23326 |
| peer-uniform | 1000 | 1000 | 123; 30389 | 123; 30656 | 144; 28443 | 47; 73700 |
| peer-uniform | 1000 | 15000 | 10; 364987 | 17; 247885 | 22; 183985 | 6; 527268 |
| boards | 1 | - | 19251; 200 | 9210; 373 | 3964; 813 | 5971; 703 |
| boards | 20 | - | 1976; 1729 | 1613; 2584 | 1415; 2605 | 1560; 2663 |
| boards | 1000 | - | 20; 82445 | 17; 99273 | 20; 90244 | 4; 292099 |
| boards | - | - | 7016; 488 | 6361; 611 | 5571; 785 | 3581; 1044 |
| commits | - | - | 4676; 786 | 4422; 924 | 3120; 1465 | 3163; 1312 |
| reads | - | - | 12670; 243 | 12534; 370 | 5798; 615 | 7335; 547 |
| hot-list | - | - | 10570; 283 | 14461; 335 | 3359; 883 | 5894; 650 |
| hot-put | - | - | 10956; 360 | 4788; 792 | 4450; 1017 | 4574; 901 |
| churn | - | - | 9579; 448 | 5002; 949 | 4493; 1019 | 4032; 1105 |
| peer-mix | - | - | 10823; 397 | 10626; 450 | 4446; 1075 | 7871; 618 |
| peer-write | - | - | 7848; 525 | 5454; 907 | 4674; 1072 | 5297; 931 |
| peer-uniform | - | - | 18155; 265 | 11660; 434 | 7307; 718 | 5604; 754 |
| hot-update | - | - | 277; 9218 | 203; 16904 | 172; 20198 | 197; 18503 |

## Gaps, worst first

1. **`hot-update`** costs 9 to 20 ms of CPU per commit. Commits on one key are serial, so nothing batches. Contention is the smaller part: in one run each, the storage
   nodes took 5.9 ms for a lone writer of `hot-put`, 7.0 ms for a lone `hot-update` and 8.8 ms with 16 writers. System calls are half of the profile, and
   context switches a fifth. Through a coordinator the nodes took 13 ms with random IDs and 8.6 ms with `--ids home`. Client coalescing is not the cause:
   281, 246 and 281/s with it, 261, 252 and 276 without. The wasted first attempt was [removed later](hot-keys.md#the-wasted-first-attempt), which saved a third.
   The rest is the cost of any unbatched replicated write.
2. **`boards` with 1,000 keys** is about ten times slower than `peer-uniform`. Its read-modify-writes used to starve, with 2.3% of failures, and no longer fail.
3. **One key through a coordinator** reaches about half of the library with `Execute` and a quarter to a third with unary calls, because the transaction itself costs
   only about 150 µs. See [coordinator-throughput.md](coordinator-throughput.md).
4. **Large frames** were copied and reallocated several times by the transport's reader. Fixed before this table; see
   [client-coalescing.md](client-coalescing.md).

There is no cliff in size: a key costs 13 to 76 µs at 20 and at 1,000 keys of 10 B, and a MiB costs 13 to 37 ms from 15 KB to 1 MiB values, in a
mix of 70% reads. For 1 MiB values an earlier profile of a node was system calls 23%, copies 17%, TLS 14% and the delta encoder 13%.
