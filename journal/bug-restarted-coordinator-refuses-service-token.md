# A coordinator without a placement table refuses valid service tokens

State: open.

Found by a model testing clients, credentials and connectors. When the coordinators started 3 s before the nodes, a valid token got HTTP 401, and all 20 TypeScript watches ended with `unauthenticated`, in 3 of 3 runs.
An edit of `cluster.yaml` ended a watch with "the credential is revoked": 10 of 10 while the nodes were paused, and 1 of 25 otherwise. The API token is not affected.

**Suspected cause.** A new client starts with the table of `cluster.yaml`, which has no credentials. The coordinator takes a token that is absent from it for an invalid or revoked one (`coordinator/servicetoken.go`).

No fix has been tried yet. Idea: answer `unavailable` until a node has confirmed the table, and pass the table to the client that replaces another.

**Tests.** `TestReproduction/connectors/restarted-coordinator-refuses-service-token` and `TestReproduction/connectors/config-change-revokes-service-watch` are expected to fail.
The figures above are of 0.5.0. Each script showed the fault on 0.5.1 too.
