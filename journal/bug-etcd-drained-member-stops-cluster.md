# One etcd member that takes no new connections stops all shards

State: fixed.

Found by a model testing outside systems. One of three healthy members took no new connections, while the open ones worked, as behind a draining proxy. From 70 to 106 s later, 40 of 40 commits failed with "cannot verify that the member syncs its log", in 3 of 3 runs.
0.4.0 failed none, and neither does 0.5.0 if the open connections end too.

**Cause.** A failed dial of `/metrics` becomes `ErrMisconfigured` (`kv/etcd/member.go`), which refuses the whole cluster.

**Fix.** The version and flags of a process are constant, and its connections end with it. So a member keeps its verdict while HTTP fails, if the probe still uses the TCP connection on which it was verified. That covers `/version` too.
A member on another connection is refused as before, and so is one whose metrics show no syncs. Ignoring only failed dials would miss a proxy that accepts and closes, or answers 503.

**Cost.** Behind a proxy that ends gRPC itself, a member that restarts with `--unsafe-no-fsync` and without `/metrics` goes unnoticed until the agent reconnects.

**Tests.** `TestVerificationLastsAsLongAsItsConnection`, with the mutation `etcd.sameConnection`, and `TestReproduction/outside/etcd-drained-member-stops-cluster`, in which 0 of 40 commits failed.
