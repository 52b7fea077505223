# Feeds are outside the memory budgets

State: open.

Found by models testing change feeds. Each of these repeated in three or four runs, with no fault:

- 16 consumers read 30 puts of 100,000 fields. Nodes with `GOMEMLIMIT=384MiB` reached 751 to 1,162 MiB, and the coordinator 1.5 to 2.0 GiB. Reads of the same items took 429 MiB.
- A commit of 5 MiB, with four puts of 100,000 fields under keys of 1,000 bytes, became one response of 401 MiB. The limit of a reply is 64 MiB.
- A consumer of 600 values of 1 MiB on 512 shards took 423 MiB, and on 16 shards 81 MiB. Its documented buffer is 128 MiB.

**Suspected cause.** A page request decodes its segments outside the memory pool (`feedlog/page.go`). The coordinator repeats the key for each field of a put (`coordinator/feed.go`).
A consumer's bound applies per shard, and each page has at least one transaction (`feed/reader.go`).

No fix has been tried yet. Idea: charge pages to the pool, send a put as one write, and let a page name its next commitTs without the writes.

**Tests.** `TestReproduction/changes/feed-pages-exceed-node-memory`, `TestReproduction/public/feed-response-exceeds-reply-limit` and `TestReproduction/changes/feed-consumer-exceeds-buffer-limit` are expected to fail.
The figures above are of 0.5.0. Each script showed the fault on 0.5.1 too.
