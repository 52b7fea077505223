# Metrics, traces and the runbook's drills

## Problem

`jubilee status` needs the admin certificate and a person. Nothing could raise an alert, and an application's trace ended at the
client call. With 2,000 shards, one label per shard would multiply every series.

## Node metrics

1. Prometheus counters inside the agent and the store. Not built: the agent is deterministic code that the simulation runs, and it
   already counts every protocol branch in plain integers.
2. Convert the node's status during the scrape, summed over its shards (chosen). Requests pay nothing. A node exports 147 series with
   12 shards, in 5 ms per scrape. With 2,000 replicas on the node it exports the same 147, in 12 to 47 ms.

The first idea, exporting the sum of the agents' counts, is wrong: an agent's counts vanish when the leader changes, the sum falls,
and `rate()` reads that as a restart and reports a spike. The collector therefore keeps each agent's previous counts by epoch and adds
differences. The cost is that nodes have no latency histogram; latency comes from coordinators and from spans.

A coordinator has no existing counters, so each call reads the clock twice and updates a histogram and a counter whose labels were resolved
in advance: 122 to 125 ns on one core, 204 to 249 ns when 8 threads do nothing else, and no allocation
(`go test ./internal/server/coordinator -run '^$' -bench RecordCall -cpu 1,8`).

The listener is off by default, because several nodes on one host cannot share a default port. The systemd units turn it on.

## Spans

The client imports only OpenTelemetry's API and takes the provider as an option, so without one a call tests one pointer.
`BenchmarkReadWithTracing` reads one key from an in-process cluster. Five alternating runs on one core of a heavily loaded machine:

| Variant | µs per read, median (range) | Bytes | Allocations |
|---|---|---|---|
| Before tracing existed | 6.2 (5.4 to 9.3) | 2,400 | 28 |
| No provider | 7.6 (5.3 to 8.7) | 2,400 | 28 |
| Provider, not sampled | 6.4 (6.1 to 8.1) | 2,624 | 32 |
| Sampled, no exporter | 9.7 (9.0 to 10.9) | 3,392 | 35 |

The times of the first three are within the noise; the allocations are exact. `span.RecordError` was rejected because error messages
contain keys.

## What the drills showed

Each step of the runbook ran on processes with separate directories, one of them on a small tmpfs, with Prometheus scraping.
`JubileeProcessDown`, `JubileeStorageFailed` and `JubileeShardsUnavailable` fired. The checked loads during the full disk (31,476
transactions) and the lost host (23,294) had no failure.

- Deleting the file that had filled the disk was not enough. The node reopened, caught up 370 MB and was full again.
- After the loss of two disks, both empty nodes stayed `recovering` for 40 s, until a fourth member without replicas was started: they could not
  confirm their table without it.
- `node wait-balanced` returned at once for a node that had just been erased, because the controller's last probe was older. The runbook waits
  for `/readyz` there.
- A drain of a failed node stalled on two moves in which that node was a voter that stayed.
- A wrong guess in a test: a commit whose status shard is cut off does not block its keys. The writer has sent no Commit, so it withdraws its
  versions. Only a crashed writer leaves a blocker.

## The units, the dashboard and a collector

The units ran under systemd 252, in a Debian 12 container of `systemd-nspawn`, installed with the commands of `docs/operations.md`.

| Trial | Result |
|---|---|
| Three storage nodes and a coordinator, under `boards` | They serve, with a read-only root, no capabilities and the seccomp filters. The container capped the open files at 20,000. |
| SIGKILL; `systemctl stop` | A restart after 1 s; exit code 0 within 0.2 s |
| A new cluster with the bootstrap marker, then a rotation of the certificates and a restart | The nodes write the marker, and serve after the restart. |
| A missing certificate or API token | Exit code 2, and no restart |
| Three agent nodes, started while PostgreSQL is down | They stay up, fail `/readyz`, and serve when it returns. |
| A second instance on the host | **It restarted for ever, because its metrics port was taken.** The agent unit had the storage unit's port, and now has its own. The page says what two instances of one kind need. |

Prometheus 2.42 scraped them. All 24 queries of the dashboard returned series under load. As one, two and three nodes stopped, `JubileeProcessDown`, `JubileeShardsUnavailable`
and `JubileeAllNodesDown` fired. **With every node down, the panels "Unavailable shards" and "Nodes not reporting" had no data.** They now use the last known size of the cluster, and gave 15 and 3.
Grafana is in neither Debian nor conda-forge, so the dashboard has still not been rendered.

The coordinator sent its spans to the OTLP/HTTP receiver of the OpenTelemetry Collector (the Go package, v0.165.0), which passed them on to Jaeger 1.31. Jaeger showed the five calls of a trace, with
the failed condition as an error. The last batch arrived at shutdown. No span had a key, and an unsampled call left none.
