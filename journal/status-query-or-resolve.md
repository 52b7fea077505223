# Asking a status key, or waiting for Resolve

A read or a Prepare that meets an undecided version needs to learn its outcome, or that it is still undecided. The agent can ask the
status key at once, or wait for the writer's Resolve, which usually arrives within one commit latency and costs no extra message.

Commit `1282ef9` waits for up to 20 ms after the Prepare reply, and then asks; waiting alone would block readers behind a dead writer.
A status key on the same shard is answered from memory in both variants.

One run per row on an otherwise idle 32-core VM, with the load of `jubilee bench --coordinators 0`:

| Load | Variant | Transactions/s | Per core | Commit p50, p99 (ms) | Read p50, p99 (ms) | One-round reads |
|---|---|---|---|---|---|---|
| `boards --rate 60000`, 30 s, some commits earlier | Ask | 59,875 | 2,647 | 15.7, 42.2 | 6.9, 27.1 | 96.8% |
| The same for 7 s, while the host took CPU time | Ask | 59,784 | 2,673 | 41.2, 208 | 18.2, 161 | 89.8% |
| The same for 7 s | Wait | 59,870 | 2,693 | 17.0, 64.0 | 7.1, 44.2 | 85.6% |
| `hot-list --ids random --keys 100000 --rate 40000`, 6 s | Ask | 39,912 | 3,208 | 10.5, 18.8 | 4.2, 11.9 | 99.1% |
| | Wait | 39,976 | 3,245 | 10.7, 19.8 | 4.3, 14.3 | 98.0% |
| `peer-mix`, 12 server cores, 2,048 in progress, 3 s | Ask | 64,399 | 4,448 | 35.4, 64.2 | 31.3, 61.6 | 35.0% |
| | Wait 10 ms | 59,273 | 4,045 | 38.6, 72.1 | 34.0, 68.2 | 34.2% |

The direct control for `boards` was disturbed. Two undisturbed runs that asked, with other settings changed, had 95.9% and 96.8% one-round reads.

Asking stays. Waiting saves at most 1% of the CPU, which is within the noise, because the queries to one shard already share a message. It also
turns the version into a commit above the read timestamp, which the reader must then fetch in a second round. That takes `boards`
below its target of 90% one-round reads. The answer "undecided" instead lets the read finish with the older state.
