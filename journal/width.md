# Width: every workload, interface and transaction shape

`STORAGE_NODES=3 DURATION=2s taskset -c 18-23 benchmarks/width.sh ./jubilee`, at commit 22e81d6. All processes shared six cores of a
32-core VM with a load average of 22 to 31, and other jobs used those cores too. Each cell is **one** closed-loop run of 2 s, checked, with no
violation. Repeats differ by up to a factor of two, so the table finds cliffs and does not rank neighbors.

Cells are transactions/s; µs of CPU per transaction in all processes. "-" is the workload's own distribution. `grpc` is the `Execute`
stream. The coordinator columns also use random IDs, which add a shard to most commits. A request holds 16 MiB, which bounds the largest values.

| workload | keys | value bytes | library | grpc | json |
|---|---|---|---|---|---|
| peer-uniform | 1 | 10 | 38246; 118 | 20872; 249 | 12084; 433 |
| peer-uniform | 1 | 1000 | 41396; 112 | 15968; 322 | 12733; 390 |
| peer-uniform | 1 | 1048576 | 366; 13544 | 257; 20263 | 332; 16304 |
| peer-uniform | 20 | 10 | 9996; 474 | 7006; 732 | 5738; 906 |
| peer-uniform | 20 | 1000 | 4042; 978 | 3707; 1377 | 3657; 1409 |
| peer-uniform | 20 | 524288 | 24; 199480 | 28; 174626 | 22; 240191 |
| peer-uniform | 1000 | 10 | 385; 12284 | 334; 14502 | 257; 19542 |
| peer-uniform | 1000 | 1000 | 146; 31501 | 128; 39590 | 104; 48124 |
| peer-uniform | 1000 | 15000 | 13; 415898 | 16; 283820 | 8; 616477 |
| boards | 1 | - | 29573; 158 | 17106; 298 | 9056; 555 |
| boards | 20 | - | 3560; 1305 | 2059; 2162 | 1591; 2499 |
| boards | 1000 | - | 44; 53706; 2.3% failed | 38; 87321 | 45; 90004 |
| boards | - | - | 5353; 598 | 6996; 690 | 4961; 762 |
| commits | - | - | 5287; 654 | 3754; 1176 | 2473; 1411 |
| reads | - | - | 20377; 222 | 11733; 422 | 6486; 640 |
| hot-list | - | - | 17049; 257 | 7984; 470 | 3693; 991 |
| hot-put | - | - | 9492; 365 | 6632; 695 | 5894; 846 |
| churn | - | - | 10743; 446 | 6757; 729 | 6085; 838 |
| peer-mix | - | - | 15551; 298 | 8726; 553 | 5483; 921 |
| peer-write | - | - | 7750; 607 | 4744; 973 | 3474; 1211 |
| peer-uniform | - | - | 15553; 256 | 8926; 481 | 6135; 720 |
| hot-update | - | - | 254; 10784 | 142; 22845 | 136; 25732 |

## Gaps, worst first

1. **`hot-update`** runs at 140 to 250 commits/s and 11 to 26 ms of CPU each. Commits on one key are serial, so nothing batches: system
   calls and the scheduler are half of a node's profile. Client coalescing is not the cause: 281, 246 and 281/s with it, 261, 252 and 276
   without. Through a coordinator there is no closure and so no queue of turns; callers retry on a version condition. Not fixed.
2. **A read-modify-write of 1,000 keys starves.** With 50,000 keys and concurrent blind writes of 1,000 keys each, some key has always
   changed, and blind writes do not wait for a turn. That is the 2.3% of failures, and why `boards` is slower than `peer-uniform` there. Not fixed.
3. **One key through a coordinator** reaches 40 to 60% of the library with gRPC and a third with JSON, because the transaction itself costs
   only about 120 µs. Delaying stream messages to batch them failed; see [coordinator-throughput.md](coordinator-throughput.md).
4. **Large frames** were copied and reallocated several times by the transport's reader. Fixed before this table; see
   [client-coalescing.md](client-coalescing.md).

There is no cliff in size. A key costs 12 to 24 µs at 20 and at 1,000 keys of 10 B, and a MiB costs 13 to 30 ms from 15 KB to 1 MiB values, in a
mix of 70% reads. For 1 MiB values a node's profile is system calls 23%, copies 17%, TLS 14% and the delta encoder 13%.
