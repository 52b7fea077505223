# Local clusters

- **Ports.** Binding port 0 and closing it returns an ephemeral port. While a fault test keeps that node dead, any outgoing
  connection can take the port, and the restart fails. Free ports are therefore drawn from 10000 to 32767. That was not enough: a
  port stays free from its choice until its node starts, and about 100 ports of parallel tests collide with a probability of 20%. CI failed so once.
  `internal/base/freeport` now holds the UDP port of the same number as a lock. A bound TCP socket with `SO_REUSEADDR` would do that only on Linux. Ports are checked
  before `cluster.yaml` is written, so a failed `up` can be repeated with another `--base-port`.
- **Orphaned nodes.** Closing a pipe on the parent's exit is portable, but a node stopped with SIGSTOP never reads it. Temporary
  clusters use Linux's parent-death signal instead. It is tied to the starting thread, so that thread stays locked until the child exits.
- **Readiness.** "Every shard has a serving leader" was the first definition. It is too weak in two ways: a node without cluster time
  cannot refuse an expired ID, and a replica that has not caught up leaves no margin for the first killed node. `Start` waits for
  both, for the second at most 5 s.
- **GOMAXPROCS** of each node is twice its share of the cores, to limit spinning scheduler threads. This is a guess: it has not been
  measured on a quiet machine. Set `GOMAXPROCS` in the environment of `bench` to compare.
