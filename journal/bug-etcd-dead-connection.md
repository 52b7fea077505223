# A dead connection to etcd was kept for 15 minutes

State: fixed.

Found by a model testing the connectors to outside stores. After a partition of 58 s, no commit succeeded for another 50 s. When a firewall dropped only the
existing connections, the outage lasted 939 s.

The client had no keepalives, so it waited for TCP. It now pings after 10 s of silence, the minimum of gRPC, and closes the connection
5 s later. gRPC also sets `TCP_USER_TIMEOUT` to those 5 s.

Test: `TestSilentConnectionIsReplaced` in `kv/etcd`.
