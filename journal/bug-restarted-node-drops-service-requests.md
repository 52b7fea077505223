# Without shard 0, a restarted node serves no service credential

State: open.

Found by a model testing clients, credentials and connectors. Two of five nodes were down, and with them shard 0. 20 s after the other three had restarted in turn, the API token read 23 keys and a service's token none, in 2 of 2 runs. Without the restarts it read all 23.

**Suspected cause.** A restarted node needs the controller's probe or the versions of three other nodes (`node/membership.go`). Until then, the authorizer drops each request of a service, with no reply, log record or counter.

No fix has been tried yet. Idea: if that wait must stay, reply with its reason, and show it in `status`.

**Test.** `TestReproduction/connectors/restarted-node-drops-service-requests` is expected to fail.
The figures above are of 0.5.0. The script showed the fault on 0.5.1 too.
