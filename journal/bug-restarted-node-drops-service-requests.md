# Without shard 0, a restarted node serves no service credential

State: fixed.

Found by a model testing clients, credentials and connectors. Two of five nodes were down, and with them shard 0. 20 s after the other three had restarted in turn, the API token read 23 keys and a service's token none, in 2 of 2 runs. Without the restarts it read all 23.

**Cause.** A restarted node needs the controller's probe or the versions of three other nodes (`node/membership.go`). Until then, the authorizer drops each request of a service, with no reply, log record or counter.

**Fix.** Before that comparison, a node serves services on the shards that it leads, unless a peer has announced a newer table. On other shards it names the leader instead of dropping the request (A4).

**Safety.** A [confirmed revocation](bug-revoked-credential-serves-in-partition.md) is known to a replica of every quorum, whose frames name its version. A restarted leader has the votes of a quorum, so it has heard of that version, and drops the requests of services until it has the table.
A peer of 0.5.0 names no revocation, but its handshake announces its table. The node still calls no credential revoked before its comparison.

**Cost.** A revocation that has not reported success can be missing on such a shard, as it can on one whose nodes have not restarted.

**Tests.** `TestRestartedNodeServesServicesOnlyOnTheShardsThatItLeads`, with the mutations `A4.leader` and `A4.announcedTable`, and `TestReproduction/connectors/restarted-node-drops-service-requests`, in which the service read 23 of 23 keys.
