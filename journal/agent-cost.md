# The agent's CPU is memory latency

`go test ./internal/protocol/agent -bench Cards -cpu 1` runs one commit and one read of 6 keys through five agents over a map. The
first version took 196 µs for the pair, with 357 allocations and 40 KB, harness included. Allocation and garbage collection
were over half of that. The machine was busy and repeats differ by up to 40%, so only large effects show.

| Change, each by itself | µs per pair | Verdict |
|---|---|---|
| None | 196, 197 | |
| `GOGC=400` | 122 | The collector's traversal of cached keys is the main cost |
| A cache of 1 MiB per shard instead of 64 | 204 | No gain here, because the harness's own map then dominates the heap |
| That, with rewrites and history at 200 ms | 178, with 7% more bytes stored | |
| Huge pages for the heap (`GOGC=300`) | 161, 136 against 133, 171 | No effect that the noise does not hide |
| Intrusive lists, inline one-element slices, one allocation per read reply (`GOGC=300`) | 103, 106 against 96, 133; 246 allocations | Kept; the time is within the noise |

I expected the allocation count to matter and it hardly did. The size of the live, pointer-rich heap does.

## Cache, history and rewrite delay on a whole cluster

`bench --workload boards --rate 90000 --max-outstanding 1500 --duration 8s`, alternately on an otherwise idle 32-core VM whose
host was contended during the first two pairs. The three settings were changed together and not measured separately.

| | Transactions/s | Per core | Commit p99 (ms) |
|---|---|---|---|
| 64 MiB per shard, history 3 s, rewrite after 1 s | 12,160; 31,570; 48,090 | 892; 1,537; 2,037 | 774; 212; 122 |
| 2 MiB per shard, history 1 s, rewrite after 0.5 s | 38,403; 39,429; 50,435 | 1,843; 1,849; 2,095 | 125; 128; 96 |

The last pair is the fair one: 3% more per core, and a shorter tail. The second row is now the default for keys without
fields. Keys with fields keep the 64 MiB, because loading one rebuilds a tree.

## Second rounds

At that load only 87% of reads finished in one round. A shard that answers early fixes a lower read timestamp than the commit
timestamps that a queued shard returns later. A reply now extends its validUntilTs to the clock at the time that it leaves, when
no write to its keys can commit in between.

Leasing validUntilTs into the future was rejected on paper: the next writer of each key would have to commit above the lease,
and every clock in the cluster would then jump by the lease in each round trip.

## Not tried

Pooling requests and key states. They are about 12% of the bytes that a storage node allocates; records copied on their way
through Raft are over half.
