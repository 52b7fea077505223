# Review of accepted store losses, restore points and S3

A model reviewed these changes, which it had not written, and tested them on real processes. The outside store was PostgreSQL, and S3 was a mock on loopback. All mutations that the changes had added were detected.

| Change | Verdict |
|---|---|
| 231602c4, the halt record before an acceptance | Correct for this release. Its argument omits the marks of earlier releases, which gave a [wrong answer](bug-old-halt-hides-lost-session.md). Fixed. |
| ed0beb14, the recreation of missing shards | It deleted nothing in the cases below. A recreated lease is not "a rollback like any other": its [number can repeat](bug-recreated-store-reuses-history.md), and its [term is 0](bug-recreated-lease-hides-lost-session.md). Both gave wrong answers. Fixed. |
| 3f082dc0 and 2d173183, the comparison with a position's own term | Correct where a halt record exists. Only a reproduction covers its call in `node/leaders.go`. |
| e6458478, a new base after a mark without evidence | Correct. |
| c95d9c4d, S3 | No wrong result. A [truncated response](bug-s3-truncated-response-not-repeated.md) was not repeated, as in 0.5.0. Fixed. |

## Runs

Each ran once with the fixes, unless the table says otherwise.

| Case | Result |
|---|---|
| `accept-loss --store --discard-writes` on a complete store, with running and with stopped agents | Refused. All 100 keys remained. |
| The same with a mistyped prefix | It created an empty table. With the correct prefix, the agents served all keys without an acceptance. |
| The same with two servers in the wrong order, through to the acceptance | The cluster served no key. After the correction and another acceptance, it served all 100. |
| One of two servers loses its table | Refused without the flag. With it, the cluster served 53 keys. |
| After an acceptance, 30 kills, stops and pauses of agents, beside counters, 30 sessions and a continuous backup | No refused session, no wrong counter in 4,618 commits, and no gap. |
| A continuous backup under load, upgraded from 0.5.0 before its nodes | One gap on the bundled store, and five on PostgreSQL. All 76 points had whole transactions and counters that never decreased. |
| 35% of the requests to S3 meet one of ten faults, among them lost, late and truncated responses, errors after the effect, and expired tokens | Two backups, four exports and a restore had all 7,000 items. A continuous backup's latest point had the last write. |
| 30% of the requests get status 429 | Every command succeeded. |

## Not tested

- etcd, custom stores, and slow links to S3.
- A history that 0.4.0 has started has milliseconds in its ID. From reading, `AddEndedTerm` finds no term for its positions, so only the halt record checks them.
- From reading, an agent of 0.4.0 that starts on a recreated lease accepts the loss by that start, as it does after any other loss.

A [later review](review-of-recreated-shards-and-the-oracle.md) tested etcd and both cases of 0.4.0.
