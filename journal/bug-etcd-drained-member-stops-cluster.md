# One etcd member that takes no new connections stops all shards

State: open.

Found by a model testing outside systems. One of three healthy members took no new connections, while the open ones worked, as behind a draining proxy. From 70 to 106 s later, 40 of 40 commits failed with "cannot verify that the member syncs its log", in 3 of 3 runs.
0.4.0 failed none, and neither does 0.5.0 if the open connections end too.

**Suspected cause.** A failed dial of `/metrics` becomes `ErrMisconfigured` (`kv/etcd/member.go`), which refuses the whole cluster.

No fix has been tried yet. Idea: keep the earlier verdict while the verified gRPC connection lasts.

**Test.** `TestReproduction/outside/etcd-drained-member-stops-cluster` is expected to fail.
The figures above are of 0.5.0. The script showed the fault on 0.5.1 too.
