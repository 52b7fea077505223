# Concurrent uploads exceed a node's memory

State: open.

Found by a model testing overload, memory and scale. Each of 64 clients made one commit of 15 MiB to one shard. Nodes with the budget of 512 MiB (`GOMEMLIMIT=384MiB`) reached 1,098, 800 and 881 MiB. The same commits from one client took 383 MiB.
No cgroup was used, so no process was killed.

**Suspected cause.** Each connection doubles its read buffer until the frame fits (`transport/frame.go`). The memory pool does not count these buffers, and a node refuses a Prepare only after receiving all of it.

No fix has been tried yet. Idea: reserve a large frame's declared size in the pool, and stop reading that connection until there is room.

**Test.** `TestReproduction/limits/concurrent-uploads-exceed-memory` is expected to fail.
The figures are of 0.5.0. The script needs an idle machine, and has not run on 0.5.1.
