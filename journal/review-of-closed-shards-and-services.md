# Review of closed shards, record markers, restarted leaders and idle elections

A model read commits 9c6fd1b9, 78fcd21b, 4eebb4b6, 82213b9c, 77ec9d1e, 0aa07c0f and 1416494e, and tested b937a084 on node processes. No run lost a write outside an accepted loss, or gave a wrong outcome.

## Bugs

The reviewer fixed both, so those fixes have had no review.

- [Without a cluster time, an accepted loss kept its shards closed](bug-expiry-needs-cluster-time.md).
- [Closed shards counted as serving](bug-closed-shards-count-as-serving.md) in the metric of the alert.

## Runs

| Run | Result |
|---|---|
| 8 losses of a majority on five nodes under load, with retries of earlier IDs, and IDs up to 6 s ahead. In 4, a first command and a node were killed. | Of 8,544 IDs, none applied twice, or settled against the data. 561 acknowledged ones were partial or absent, and all had expired. |
| The command is killed, and the nodes restart | The shards stay closed, and its repetition opens them. They stay open through a revert to 0.5.0 and an upgrade. |
| One of the two remaining nodes runs 0.5.0 | Exit code 1 with the remedy, which succeeds after the upgrade. Shards that 0.5.0 leads serve meanwhile, without the expiry. |
| The command of 0.5.0 | Storage nodes serve, and no ID expires. With `--store` it reports that all shards serve while all are closed, until the remedy that `status` names. |
| A cluster of version 4; `--new-address` and then new nodes | The shards open, and stay open. |
| Commits on other shards during a closure | As many succeed as during the outage. |
| With `--assume-no-disk-rollback`: 36 starts of two nodes without their runtime directories, after upgrades, reverts and erased disks | All served within 10 s. 0.4.0 and 0.5.0 start beside `state/staging`. |
| 3 revocations that a stopped node missed, which then started without shard 0 | The revoked credential read nothing in 300 calls. Another read the same keys as the API token. |
| `upgrade finalize` beside a paused node | It ends at `--timeout`, and succeeds after the pause. |
| PostgreSQL loses one shard's rows, or one server's | `--store --discard-writes` resumes the agents, all earlier IDs expire, and a feed reports the loss. |
| PostgreSQL loses one server's table | The agents do not halt, so the command is refused: [still open](bug-missing-shard-cannot-be-accepted.md). |
| An idle node is paused, stopped or killed, twice each | The next commit took at most 0.5 s, and 0.59 s on 0.5.0. No leader differed after 20 idle seconds. |
| `up` is stopped as soon as it is ready, 6 times | The copy of its directory served each time. |

## Verdicts

- The arguments match the code, except that S14 assumed a cluster time. All 23 mutations of `S14.*` and of the other new clauses are detected.
- `getCurrentTick` can exceed `tickCount`, but no use of `receiveTick` or `contactTick` subtracts it.
- `mistakenhistory_test.go` is as strict as before: it only adds the step that opens the shards.
- 02d6f93d, which was only read, is sound: a peer's restart cancels its transfer and sets `startTick`, so a silent peer still times out.
- The lossy-link test has the stalls and the limit from before 0c5c9546, but keeps that commit's wait of one election timeout before it reads the terms. One of its three phases is an expected failure.
- The partition test with cells and `lossy_update_test.go` only gained a write and a bound. The rebuild test gained an expected failure, but its other assertion still needs only one installed round in 15 s.
- The etcd member's verdict was only read. It holds while a connection ends with the member's process, which a gRPC proxy does not ensure. Slow links and real power losses were not run.

## Lead

A node does not notice within 30 s of light load that its directory `state` alone was deleted. It keeps voting, and `node wait-stoppable` passes for another node. So does 0.5.0. An emptied data directory is rebuilt at once.
