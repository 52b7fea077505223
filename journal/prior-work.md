# Jubilee compared with published designs

## Basis

This entry rests on a literature survey made for the project before the design was fixed. No source was opened
again for it. Each statement about another system keeps the status that it has in the survey:

- **[n]**: the survey opened source n (listed at the end). For most papers that was an abstract or someone's notes,
  not the paper, and the list says so.
- **(R)**: the survey recalled it and did not verify it. Treat it as a lead, and check it before quoting it.
- **(D)**: derived by inference or arithmetic, in the survey or here.

A mark covers the text back to the previous mark or the start of the cell. Statements about Jubilee describe
`docs/protocol.md`, whose rule numbers they cite. Nothing here is a side-by-side measurement.

## The problem

Five requirements had to hold together: a store with single-key CAS only; one CAS on a status key as the commit
point; every acknowledged write in every later read; 5,000 writes a second on one key; and no stall of healthy shards
when one is cut off. The question was whether a published design could be adopted as it is. The survey has two
families, and in our reading each misses a different requirement (D).

## Commit-record designs

They share our commit point, or something near it.

| System | How it commits | What Jubilee does differently, and why (D) |
|---|---|---|
| Percolator | Rows are locked by CAS, one lock is the primary, and replacing that lock commits. Timestamps come from an oracle [1]. Four rounds (R). | No oracle, because every request would depend on one component. The status key is separate from the data, so an ID alone locates its outcome (T3). |
| Cherry Garcia | A client library over stores that offer conditional writes on one item [2]. Keys are prepared in hash order, and snapshots and leases depend on clocks (R). | The same demands on the store. Keys are prepared in parallel, and no promise depends on a clock. |
| ScalarDB | Conditional prepares, a second read of the read set if serializable, then the insertion of a status row. A reader aborts a writer after 15 s and fails until then [3]. | The nearest relative. A reader instead obtains "will commit above r" and continues (R2). That needs a PENDING record, so we pay one more CAS per commit. |
| CockroachDB | Intents point to a transaction record, and a timestamp cache moves writes above earlier reads. Freshness needs bounded clock offset [4]. | The agent's clock is a timestamp cache with one entry per shard. Freshness comes from asking the status key (C2, R1), which costs messages instead of a clock bound. |
| TiKV | With async commit, a transaction is committed once all its keys are locked [5]. A reader can raise a live writer's minimum commit timestamp and read past it [6]. | We have the reader's push (R2), but not the one-round commit: it has no single commit CAS. |
| YugabyteDB | Provisional records, and a sharded status table that picks the commit time [7]. Reads that are uncertain under a 500 ms skew bound restart [8]. | Our status agent also picks the timestamp (C5), with no skew bound. |
| Couchbase | Clients stage values in documents and flip an entry in a shared record. Clients also do the cleanup, so without one there is none [9]. | Agents settle orphans whether or not anyone reads (G1). |
| Omid | A central manager detects conflicts and writes the commit row [10]. | Conflicts are detected at each key's agent (C3). |
| DynamoDB | One-shot transactions by two-phase commit and timestamp order [11]. An idempotency token is treated as new after 10 minutes [12]. | An ID older than the retention period is refused (G7), so a late retry cannot commit twice. |
| FoundationDB | A sequencer, resolvers and logs, with no tentative versions (R). An atomic add needs no read [13]. A too-old idempotency ID has its own error [14]. | We have read-free operations, extended to map fields, and "expired" as an outcome. The architecture itself is not a layer over CAS. |

The obstacle in this family is the hot key. Where a tentative version is also a lock, a key admits one writer per
commit latency, and 5,000 writes a second leave 200 µs for each (D). At a crash rate of 0.1% that key also receives
five orphans a second, which hold it nearly all the time even with a 200 ms expiry (D). The survey found no
published rate for multi-shard transactions on one hot key.

## Causal and read-atomic designs

They have the cheap reads and the non-conflicting writes that we need.

| System | How it reads | What Jubilee does differently, and why (D) |
|---|---|---|
| COPS | Writes carry dependencies, reads take one or two rounds, and there are no write transactions [15]. The dependency lists grow until they are collected (R). | One timestamp replaces the list (T2), so a cut-off shard cannot make the metadata grow. |
| Eiger | Non-blocking causal reads and write-only transactions [16]. Versions have validity intervals, and readers ask the coordinator of a pending write (R). | Our read (R3, R4) has that shape. We add conditions, and ask a stored status key instead of a live coordinator. |
| Eiger-PORT | One non-blocking round with constant metadata [17]. Only the writer is sure to see its own write (R). | We accept a second round, because any client must see the write. |
| Occult | Replicas never delay a write; a reader waits if its shard is behind [18]. The metadata is a compressed vector (R). | A token moves an agent's clock forward, and is never waited for. |
| Cure, Wren | Cure reads at a stable snapshot vector (R). Wren reads a snapshot that all local shards have installed, a few milliseconds late [19]. | Rejected: a stable time is a minimum over shards, so one cut-off shard stops it for all. Our similar settledTs only gates garbage collection, and has exceptions (G5). |
| RAMP | Writers never block each other, and readers repair a partial result in a second round. It has no transitive order [20]. | We also keep many tentative versions per key. The contractor case needs the transitive order. |
| Zanzibar | Content is stored with a token, and the access check uses a snapshot at least that fresh. Safety rests on TrueTime [21]. | The access list and the content are in one store, so one snapshot covers both. |
| MongoDB sessions | A session sends its highest operation time, which can be passed to another session; the cluster time is signed [22]. | Our token is likewise one authenticated timestamp. Recency does not depend on it. |

The obstacle in this family is P1. Most of these systems let another client miss an acknowledged write; for most of
them the survey recalls this (R), and for Wren it has a source [19]. A removed contractor has no reason to present the
manager's token, so guarantees within a session do not suffice (D).

## The choice

Jubilee combines a status key from the first family with non-exclusive versions and interval reads from the second.
The part that neither family supplies is the shard agent: soft state in front of a plain CAS store, which merges a
key's updates into one CAS and keeps the read timestamp (D). We claim no novelty for the parts.

Published limits agree with what was given up. Reads cannot be strictly serializable, non-blocking, and of one round
and one version at once [23], nor strictly serializable with one non-blocking round and constant metadata [17]. Jubilee
permits a second round, and is not strictly serializable: writes of different sessions to disjoint keys may be ordered
against real time. One-round causal reads can cost writes more than they save [24], so we measure total CPU per
transaction and not only rounds.

What the choice costs (D):

| Cost | Comparison |
|---|---|
| A commit takes two replicated writes in sequence. | One-round commit lowered an indexed update in TiDB from 12.04 ms to 7.01 ms [25]. |
| Every ID has its own status record. | In FoundationDB one key per idempotency ID cost 30% of throughput, and batched IDs 1% [14]. ScalarDB can put 20 transactions in one status row, off by default [26]. This is a candidate for later work. |
| A cut-off status shard blocks the keys that hold its undecided versions. | CockroachDB has the same limit [27]. In RAMP only the shard's own keys are affected [20]. |
| Each shard needs an agent. | Cherry Garcia is a client library only [2]. |
| Read-modify-write of one key is serial. | CockroachDB also queues such writers [4]. |

## Published throughput

The workloads and machines differ, so these figures give orders of magnitude and no ranking. The rates per core are
(D), count server cores only, and for TiDB rest on recalled vCPU counts (R).

| System | Published | Per core per second |
|---|---|---|
| FoundationDB | 8.2 million operations/s on 384 cores, 90% reads, replication not stated [28] | about 2,100 transactions, if each has 10 operations |
| etcd 3.2 | 50,104 single-key writes/s on 24 vCPUs [29] | 2,090 |
| TiDB 6.2 | 26,590 indexed updates/s [30] | 246 |
| Eiger-PORT | 24,823 transactions/s on 32 cores, in a sample run [17] | about 780 |

## Sources that the survey opened

`owner/name: path` is a file in that GitHub repository. The survey read web pages and threads in part.

1. https://jepsen.io/analyses/tidb-2.1.7, background section
2. https://citegraph.io/paper/558c4a13e4b0cfb70a1ccc6c, abstract
3. scalar-labs/docs-scalardb: docs/consensus-commit.mdx; scalar-labs/scalardb: RecoveryHandler.java, pull requests 2798 and 3650
4. cockroachdb/docs: src/current/v24.1/architecture/transaction-layer.md
5. pingcap/tidb-dev-guide: src/understand-tidb/async-commit.md
6. https://github.com/pingcap/tidb/pull/15811
7. yugabyte/yugabyte-db: docs/content/stable/architecture/transactions/distributed-txns.md, an older revision
8. yugabyte/yugabyte-db: pull request 13873, issue 20413 and docs/content/stable/benchmark/tpcc/high-scale-workloads.md, cited together
9. couchbase/docs-server: modules/learn/pages/data/transactions.adoc
10. https://blog.kkkzoz.top/posts/papers/distributed-transactions/omid-reloaded, third-party notes
11. https://muratbuffalo.blogspot.com/2023/08/distributed-transactions-at-scale-in.html, third-party notes
12. https://docs.aws.amazon.com/sdk-for-kotlin/api/latest/dynamodb/aws.sdk.kotlin.services.dynamodb.model/-transact-write-items-request/client-request-token.html
13. apple/foundationdb: documentation/sphinx/source/automatic-idempotency.rst
14. apple/foundationdb: design/idempotency_ids.md
15. Machine-summarised third-party notes, address not recorded, on https://dl.acm.org/doi/10.1145/2043556.2043593
16. https://kilthub.cmu.edu/articles/journal_contribution/Stronger_Semantics_for_Low-Latency_Geo-Replicated_Storage/6609965, abstract
17. princeton-sns/Eiger-PORT: README.md; https://docslib.org/doc/12574410/performance-optimal-read-only-transactions, abstract
18. https://www.usenix.org/conference/nsdi17/technical-sessions/presentation/mehdi, abstract, and third-party notes
19. https://infoscience.epfl.ch/record/254970, abstract and first page
20. http://www.bailis.org/blog/scalable-atomic-visibility-with-ramp-transactions/; jackwaudby/dbordb: summaries/ramp.md
21. Third-party notes, address not recorded, on https://www.usenix.org/system/files/atc19-pang.pdf
22. mongodb/specifications: source/causal-consistency/causal-consistency.md
23. https://blog.acolyer.org/2016/12/06/the-snow-theorem-and-latency-optimal-read-only-transactions/, third-party notes
24. https://docslib.org/doc/2015035/causal-consistency-and-latency-optimality-friend-or-foe, abstract
25. pingcap/docs: releases/release-5.0.0.md, among other pages
26. scalar-labs/scalardb: ConsensusCommitConfig.java and the commit log
27. https://github.com/cockroachdb/cockroach/issues/33007 and pull request 71806
28. apple/foundationdb: documentation/sphinx/source/performance.rst
29. etcd-io/website: content/en/docs/v3.5/op-guide/performance.md
30. pingcap/docs at 0629604b9f: benchmark/benchmark-sysbench-v6.2.0-vs-v6.1.0.md
