# A coordinator without a placement table refuses valid service tokens

State: fixed.

Found by a model testing clients, credentials and connectors. When the coordinators started 3 s before the nodes, a valid token got HTTP 401, and all 20 TypeScript watches ended with `unauthenticated`, in 3 of 3 runs.
An edit of `cluster.yaml` ended a watch with "the credential is revoked": 10 of 10 while the nodes were paused, and 1 of 25 otherwise. The API token is not affected.

**Cause.** A new client starts with the table of `cluster.yaml`, which has no credentials. The coordinator takes a token that is absent from it for an invalid or revoked one (`coordinator/servicetoken.go`).

**Fix.** Only a table that a node has confirmed shows that a credential does not exist. A node's reply confirms its version, unless it has just started or knows of a newer one.
An unknown token gets `unavailable` unless a node has confirmed the table in the last second, and only a confirmed table ends a watch as revoked. Passing the table to the next client would have fixed only the reload.

**Cost.** While no node can confirm a table, a wrong or revoked service token gets `unavailable` too. The nodes still refuse its requests. The watches of a revoked token ended within 0.6 s, as before.

**Tests.** `TestOnlyAConfirmedTableIsReturned`, `TestReproduction/connectors/restarted-coordinator-refuses-service-token` and `TestReproduction/connectors/config-change-revokes-service-watch`.
